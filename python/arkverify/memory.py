"""Keeps the changes of roster between runs, so that a restart does not trust retired keys again (section 3, Retired keys)."""

import os
import tempfile
import warnings
from contextlib import suppress
from pathlib import Path

from .files import CHANGE, read_blocks, write_block
from .hashes import sha256
from .registry import Registry
from .verdicts import Rejected

CANNOT_REMEMBER = "the changes of roster cannot be remembered, so name a directory as memory"


class Memory:
    """Each chain that was heard is a file, named by its hash. So programs can share the directory with no lock, and none undoes another."""

    def __init__(self, directory: Path, registry: Registry, is_named: bool) -> None:
        """Teaches the registry all that the directory holds. One that the caller has named must be fit to write to."""
        self.directory, self.registry = directory / f"arkverify-{registry.id.hex()}", registry
        self.kept: dict[Path, bytes] = {}
        self.heard: tuple[object, bool] = registry.newest, False  # The newest roster and whether it had forked, when all was last stored.
        self.is_named = is_named
        if is_named:
            self.make_directory()
        while unread := set(self.directory.glob("*.rosters")) - set(self.kept):
            for path in unread:
                self.kept[path] = b""
                with suppress(FileNotFoundError):  # Another program has just put a longer chain in its place.
                    self.recall(path)

    def make_directory(self) -> None:
        self.directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)  # The ark command may later keep a key there.
        self.directory.mkdir(exist_ok=True)

    def path_of(self, chain: bytes) -> Path:
        return self.directory / f"{sha256(chain).hex()}.rosters"

    def recall(self, path: Path) -> None:
        chain = self.kept[path] = path.read_bytes()
        if path != self.path_of(chain):
            raise OSError(f"{path} is damaged; restore it, or remove it to forget those changes of roster")
        try:
            self.registry.accept(*(change for _, change in read_blocks(chain.decode())))
        except Rejected:  # Another chain, or the genesis file, has shown this one to be forged.
            self.registry.check_not_forked()

    def keep(self) -> None:
        """Stores what the registry has heard. After a fork that is both chains."""
        if self.heard[0] is self.registry.newest and self.heard[1] == self.registry.forked:
            return
        for rosters in self.registry.rosters, self.registry.disputed:
            chain = "".join(write_block(CHANGE, roster.change) + "\n" for roster in rosters[1:]).encode()
            if chain and self.path_of(chain) not in self.kept:
                try:
                    self.store(chain)
                except OSError as error:
                    if self.is_named:
                        raise
                    warnings.warn(f"{CANNOT_REMEMBER}: {error}", RuntimeWarning, stacklevel=1)
                    return  # The next call tries again.
        self.heard = self.registry.newest, self.registry.forked

    def store(self, chain: bytes) -> None:
        self.make_directory()
        descriptor, temporary = tempfile.mkstemp(dir=self.directory)
        try:
            with open(descriptor, "wb") as file:
                file.write(chain)
                file.flush()
                os.fsync(descriptor)
            os.replace(temporary, self.path_of(chain))
        finally:
            Path(temporary).unlink(missing_ok=True)
        if os.name == "posix":  # Windows cannot open a directory.
            directory = os.open(self.directory, os.O_RDONLY)
            try:
                os.fsync(directory)
            finally:
                os.close(directory)
        for path in [path for path, shorter in self.kept.items() if chain.startswith(shorter)]:
            path.unlink(missing_ok=True)
            del self.kept[path]
        self.kept[self.path_of(chain)] = chain


def open_memory(named: str | os.PathLike[str] | None, registry: Registry) -> Memory | None:
    """Opens the directory that the caller has named, or else the home of the ark command. Returns None if this process has no home."""
    if named is not None:
        return Memory(Path(named), registry, is_named=True)
    try:
        return Memory(Path(os.environ.get("ARK_HOME") or Path.home() / ".ark"), registry, is_named=False)
    except (PermissionError, RuntimeError) as error:
        warnings.warn(f"{CANNOT_REMEMBER}: {error}", RuntimeWarning, stacklevel=1)
        return None
