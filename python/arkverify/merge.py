"""The rule by which a manager's records join the owner's, which docs/records.md states. The tests share the gateways' cases."""

import re
from collections.abc import Sequence

from .zonetext import DNSRecord, records_in, within

ADDRESSES, SERVICES, LEADING_ON = {"A", "AAAA"}, {"HTTPS", "SVCB"}, {"CNAME", "DNAME", "NS"}


def exists(records: list[DNSRecord], host: str) -> bool:
    return any(within(record.host, host) for record in records)


def cut_of(records: list[DNSRecord], host: str) -> str:
    """Returns the highest delegation at or above a host, or an empty string."""
    return min((record.host for record in records if record.type == "NS" and within(host, record.host)), key=len, default="")


def visible(records: list[DNSRecord]) -> tuple[list[DNSRecord], list[DNSRecord]]:
    """Leaves out what a DNAME or a delegation hides. Returns the rest, and apart from those each DS record that has no delegation."""
    redirected = [record.host for record in records if record.type == "DNAME" and not cut_of(records, record.host)]
    rest = [record for record in records if not any(host != record.host and within(record.host, host) for host in redirected)]
    servers = {record.server for record in rest if record.type == "NS" and cut_of(rest, record.host) == record.host}

    def is_kept(record: DNSRecord) -> bool:
        if not (cut := cut_of(rest, record.host)):
            return record.type != "DS"
        return (cut == record.host and record.type in ("NS", "DS")) or (record.type in ADDRESSES and record.host in servers)

    return list(filter(is_kept, rest)), [record for record in rest if record.type == "DS" and not cut_of(rest, record.host)]


def is_host(record: DNSRecord) -> bool:
    return record.type in ADDRESSES or record.type == "CNAME"


def diverts(record: DNSRecord, host: str) -> bool:
    """Says whether a record tells the visitors of a host where to connect."""
    if record.type in SERVICES or (record.type in LEADING_ON and within(record.host, f"_https.{host}")):
        return re.sub(r"^(\*\.)?(_[\w-]*\.)+", "", record.host) == host
    return record.host == host and record.type in ADDRESSES | {"DNAME"}


def vouches_for(record: DNSRecord, host: str) -> bool:
    """Says whether a record tells the visitors of a host which key to expect."""
    if record.type in LEADING_ON | {"TLSA"}:
        return re.sub(r"^((_[0-9]+|\*)\.)?_(tcp|udp|sctp)\.", "", record.host) == host
    return record.host == host and record.type == "SSHFP"


def answers_for_ports(record: DNSRecord, host: str) -> bool:
    return record.host == f"*.{host}" and record.type in SERVICES | LEADING_ON | {"TLSA"}


def displaces(record: DNSRecord, own: DNSRecord, owners: list[DNSRecord]) -> bool:
    """Says whether an included record would change an answer that one of the owner's gives."""
    same_host, is_above, is_below = own.host == record.host, within(own.host, record.host), within(record.host, own.host)
    joins = (same_host and (own.type == record.type or "CNAME" in (own.type, record.type))) or (own.type == "NS" and is_below)
    delegates = record.type == "NS" and not (same_host and own.type == "DS")
    hides = is_above and (delegates or (record.type == "DNAME" and not same_host))
    takes_ports = answers_for_ports(record, own.host) and exists([other for other in owners if other.type != "DS"], record.host)
    misleads = is_host(own) and (diverts(record, own.host) or vouches_for(record, own.host) or takes_ports)
    overrides_caa = own.type == "CAA" and is_below and record.type in ("CAA", "CNAME") and exists(owners, record.host)
    return joins or hides or misleads or overrides_caa


def source_of(records: list[DNSRecord], host: str, top: str) -> str:
    """Returns the host whose records answer for one: itself, or the wildcard that covers it, or else an empty string."""
    encloser = host
    while encloser != top and not exists(records, encloser):
        encloser = encloser.partition(".")[2]
    if encloser == host:
        return host
    return f"*.{encloser}" if exists(records, f"*.{encloser}") else ""


def add_guards(served: list[DNSRecord], owners: list[DNSRecord], managed: list[DNSRecord], top: str) -> None:
    """Adds the empty texts that keep a manager's wildcards from answering for a delegation of the owner's that is not served, and for
    the ports of the owner's hosts."""
    def guard(host: str) -> None:
        if len(re.sub(r"\\[0-9]{3}", "x", host)) < 255 and not any(record.host == host for record in served):
            served.append(DNSRecord(host, "TXT", '""'))

    for own in (record for record in owners if record.type in ("NS", "DS")):
        source = source_of(served, own.host, top)
        hides_owners = own.type == "DS" and any(other.host == source and other.type != "DS" for other in owners)
        if source != own.host and not hides_owners and any(record.host == source for record in managed):
            guard(own.host)
    for wildcard in managed:
        if any(is_host(own) and answers_for_ports(wildcard, own.host) for own in owners):
            for label in ("_https", "_tcp", "_udp", "_sctp"):
                guard(f"{label}.{wildcard.host.removeprefix('*.')}")


def without_servers(records: list[DNSRecord], lapsed: Sequence[str]) -> list[DNSRecord]:
    """Leaves out the NS records of some servers, and the DS records of a delegation that then has none."""
    if not lapsed:
        return records
    left = [record for record in records if record.server not in lapsed]
    delegated = {record.host for record in left if record.type == "NS"}
    return [record for record in left if record.type != "DS" or record.host in delegated]


def merge(domain: str, data: bytes, included: bytes, lapsed: Sequence[str] = ()) -> list[DNSRecord]:
    """Returns the records that a name serves, the owner's first. Lapsed name servers are removed before anything is decided by what
    exists, though the owner's still keep the manager's records out."""
    own, lone_ds = visible(records_in(domain, data))
    offered, offered_ds = visible(records_in(domain, included))
    owners, top = own + lone_ds, f"{domain}."
    admitted = without_servers([record for record in offered + offered_ds
                                if not any(displaces(record, other, owners) for other in owners)
                                and source_of(own, record.host, top) in (record.host, "")], lapsed)
    # The owner's DS record says that only the holder of its key may answer for a host.
    undelegated = [ds.host for ds in lone_ds if not any(record.host == ds.host and record.type == "NS" for record in admitted)]
    admitted = [record for record in admitted if not any(within(record.host, host) for host in undelegated)]
    served, _ = visible(without_servers(own, lapsed) + lone_ds + admitted)
    add_guards(served, owners, [record for record in served if record in admitted], top)
    return served
