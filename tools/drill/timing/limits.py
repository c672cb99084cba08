"""The least time that a run's machines could need for each phase, and how that is counted.

Each limit is the largest of some bounds, from what the median server did in the calibration.
"""

from tools.drill.timing.record import Run

Bounds = dict[str, float]

COPIES = 3
COMPRESSION = 2  # Of the load's values.
PEERS = 16  # That a host shares databases with.
# The least that etcd has been seen to need, over all three members: journal/large-fleets.md.
SWAP_S = 0.0011
# A pipelined write's processor time on all three hosts: journal/many-machines.md.
REQUEST_S = 13.5e-6


class Limits:
    def __init__(self, run: Run) -> None:
        self.plan = plan = run.plan
        self.cores = run.typical("cores")
        self.handshake_s = run.typical("handshake_s")
        self.disk = run.typical("disk_bytes_per_s")
        self.network = run.typical("network_bytes_per_s")
        self.trip_s, self.sync_s = run.typical("trip_s"), run.typical("sync_s")
        self.servers, self.clients = len(plan.servers), len(plan.clients)
        self.etcd_cores: int = sum(member.steps["calibrate"]["cores"] for member in run.etcd)
        self.size = plan.size_mib * 2**20
        self.largest = self.size / sum(rank ** -plan.skew for rank in range(1, plan.tenants + 1))

    def joining_s(self) -> float:
        return 2 * (self.plan.hosts + self.plan.workers) * self.handshake_s / self.etcd_cores

    def linking_s(self) -> float:
        return 2 * PEERS * self.plan.hosts * self.handshake_s / (self.servers * self.cores)

    def start(self) -> Bounds:
        return {"two handshakes for each node, on etcd's cores": self.joining_s()}

    def create(self) -> Bounds:
        return {"two swaps for each database, on etcd's cores":
                2 * self.plan.tenants * SWAP_S / self.etcd_cores,
                "the links' handshakes, on the servers' cores": self.linking_s()}

    def restart(self) -> Bounds:
        return {"a swap for each database and two handshakes for each node, on etcd's cores":
                self.plan.tenants * SWAP_S / self.etcd_cores + self.joining_s(),
                "the links' handshakes, on the servers' cores": self.linking_s()}

    def fill(self) -> Bounds:
        return {"three logs on the servers' disks": COPIES * self.size / self.servers / self.disk,
                "three copies over the servers' links":
                COPIES * self.size / self.servers / self.network,
                "the data over the clients' links": self.size / self.clients / self.network,
                "the largest tenant, sent twice by one machine": 2 * self.largest / self.network,
                "the largest tenant on one disk": self.largest / self.disk}

    def catch_up(self) -> Bounds:
        overdue = min(self.plan.outage_s / self.plan.interval_s, 1) * self.size / COMPRESSION
        return {"three copies of what fell due, on the servers' disks":
                COPIES * overdue / self.servers / self.disk,
                "what fell due, to a worker and back": 2 * overdue / self.servers / self.network}

    def verify(self) -> Bounds:
        return {"the data over the clients' links": self.size / self.clients / self.network,
                "the largest tenant over one link": self.largest / self.network}

    def requests(self) -> str:
        rate = self.servers * self.cores / REQUEST_S
        return (f"A read takes at least two round trips, {2000 * self.trip_s:.2f} ms, and a write "
                f"a sync too, {2000 * self.trip_s + 1000 * self.sync_s:.2f} ms. At a pipelined "
                f"write's {REQUEST_S * 1e6:g} µs, the servers' cores allow {rate / 1e6:.1f} "
                "million requests a second.")
