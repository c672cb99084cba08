"""Which faults put off which deadlines: only an outage of that host, of that database or of the
whole pool does, and only until it has had the promised time to catch up."""
import bisect
import collections
import os

from ..record import Event
from ..wire import ETCD, HOSTS, WORKERS
from .hearing import Hearing, grouped

# Rewrites are promised to go on through these.
NO_OUTAGES = ("wrong clock", "slow backup", "greedy tenant", "credentials replaced")
# A replica that is coming or going may have no run file for so long.
BETWEEN_FILES_S = 2


def host_of(file: Event) -> str:
    """A run file's path begins with its disk, such as host-3b."""
    return str(file["path"].split("/")[0][:-1])


def nodes_of(fault: Event) -> set[str]:
    return {node for link in fault["links"] for node in link} or set(fault["nodes"])


def strikes(fault: Event, hosts: set[str]) -> bool:
    """A link counts only if rewrites use it: between two of those hosts, or one and a worker."""
    if not fault["links"]:
        return bool(hosts & nodes_of(fault))
    return any(hosts & set(link) and set(link) <= hosts | set(WORKERS) for link in fault["links"])


def stays(files: list[Event]) -> dict[tuple[str, str], list[list[float]]]:
    """For each database's id and host, the spans of time in which it had files there."""
    spans: dict[tuple[str, str], list[list[float]]] = collections.defaultdict(list)
    for file in sorted(files, key=lambda one: float(one["first"])):
        known = spans[os.path.basename(file["path"])[:16], host_of(file)]
        begin, end = file["first"] - BETWEEN_FILES_S, file["last"] + BETWEEN_FILES_S
        if known and begin <= known[-1][1]:
            known[-1][1] = max(known[-1][1], end)
        else:
            known.append([begin, end])
    return spans


class Outages:
    def __init__(self, hearing: Hearing) -> None:
        self.hearing, self.ids, events = hearing, hearing.database_ids(), hearing.events
        self.faults = sorted((one for one in events["fault"] if one["kind"] not in NO_OUTAGES),
                             key=lambda one: float(one["t0"]))
        self.writes = grouped((tick for tick in events["tick"] if tick["out"] == "ok"), "db")
        self.stays = stays(events["run file"])
        self.known: dict[tuple[str, str], list[tuple[float, float]]] = {}

    def deadline(self, db: str, node: str, due: float, since: float) -> float:
        """For what is due then, and has been on that node `since`. An outage that begins after a
        deadline has passed does not put it off."""
        if (db, node) not in self.known:
            self.known[db, node] = [(fault["t0"], self._return_after(db, fault))
                                    for fault in self.faults if self._stops(db, node, fault)]
        catch_up_s = 0.6 * self.hearing.intervals[db] + 5
        for begin, end in self.known[db, node]:  # The earliest comes first.
            if begin > due and begin > since:
                break
            due = max(due, end + catch_up_s)
        return due

    def _holders(self, db: str, fault: Event) -> set[str]:
        """By the files on their disks. If it had none, it may have been anywhere."""
        return {host for host in HOSTS for begin, end in self.stays[self.ids.get(db, ""), host]
                if begin <= fault["t"] and fault["t0"] <= end} or set(HOSTS)

    def _stops(self, db: str, node: str, fault: Event) -> bool:
        if "pool" in fault["nodes"] or strikes(fault, self._holders(db, fault) | {node}):
            return True
        struck = {one for other in self.hearing.faults_during(fault["t0"], fault["t"])
                  for one in nodes_of(other)}
        return bool(nodes_of(fault) & set(WORKERS)) and struck >= set(WORKERS)

    def _return_after(self, db: str, fault: Event) -> float:
        """Its first write after the fault. A replica that has dropped out needs etcd to rejoin."""
        end = fault["t"]
        for other in self.faults:
            if other["t0"] <= end and nodes_of(other) & {"catalog", *ETCD}:
                end = max(end, other["t"])
        writes = self.writes[db]
        first = writes[bisect.bisect_left(writes, end, key=lambda one: float(one["t0"])):][:1]
        return min([self.hearing.all_serving_after(end), *(float(one["t1"]) for one in first)])
