"""The ways in which a check can fail. A check that passes raises nothing."""

from contextlib import contextmanager


class Rejected(Exception):
    """The verdict is one of section 10's words."""

    def __init__(self, verdict, reason):
        super().__init__(f"{verdict}: {reason}")
        self.verdict, self.reason = verdict, reason


def require(condition, reason, verdict="invalid"):
    if not condition:
        raise Rejected(verdict, reason)


@contextmanager
def as_invalid(*verdicts):
    """Turns these verdicts into invalid."""
    try:
        yield
    except Rejected as error:
        require(error.verdict not in verdicts, error.reason)
        raise


def outdated(check, *args):
    """Runs a check. If its verdict is retired or rescued, that is returned, to be raised once nothing else proves wrong."""
    try:
        check(*args)
    except Rejected as error:
        if error.verdict not in ("retired", "rescued"):
            raise
        return error
    return None
