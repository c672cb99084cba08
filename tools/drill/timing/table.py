"""Prints where the time of a timed run went, as Markdown.

    python3 -m tools.drill.timing.table SITE RECORDS
"""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from tools.drill.timing.limits import Bounds, Limits
from tools.drill.timing.plan import read_plan
from tools.drill.timing.record import Machine, Run, Span, latency_ms, percentile, span_of
from tools.drill.timing.sampler import STATES
from tools.drill.timing.steps import ORDER

WINDOW_S = 5  # Of neap-fleet's traffic.
USES = ("compute", "sending", "others", "disk", "kernel", "sampler")


@dataclass
class Phase:
    name: str
    span: Span
    work: str  # The metric that tells how much a machine had to do.
    bounds: Bounds = field(default_factory=dict)
    finished: dict[Machine, float] = field(default_factory=dict)  # None do if it only takes time.
    rate: int = 0

    def after(self, share: float) -> float:
        return percentile(self.finished.values(), share) - self.span[0]

    @property
    def body(self) -> Span:
        """Until 90% of the machines had finished."""
        most = percentile(self.finished.values(), 0.9) if self.finished else math.inf
        return self.span[0], min(most, self.span[1])


def find_phases(run: Run) -> list[Phase]:
    limits = Limits(run)

    def waited(name: str, step: str, work: str, bounds: Bounds) -> Phase:
        return Phase(name, span_of(step, run.etcd + run.servers), work, bounds,
                     {server: math.inf if "failed" in server.steps[step]
                      else server.steps[step]["ended"] for server in run.servers})

    def watched(name: str, span: Span, metric: str, bounds: Bounds, work: str = "") -> Phase:
        """A machine has finished when its hosts' metric stops changing."""
        seen = span[0], span[1] + 1
        return Phase(name, span, work or metric, bounds,
                     {server: min(server.last_change(metric, seen), span[1])
                      for server in run.servers})

    phases = [waited("start", "start", "peer_dials_total", limits.start()),
              watched("create", span_of("create", [run.operator]), "replicas", limits.create()),
              watched("fill", span_of("fill", run.clients), "logged_bytes_total", limits.fill())]
    began = span_of("serve", run.clients)[0] + run.plan.connect_s
    for rate, seconds in run.plan.timetable()[1:]:
        # The first window may be partly of the rate before.
        phases.append(Phase(f"serve {rate / 1000:,g}k/s", (began + WINDOW_S, began + seconds),
                            "commands_total", rate=rate))
        began += seconds
    for name, step in (("restart", "restart"), ("restart, no clients", "restart_idle")):
        phases.append(waited(name, step, "elections_total", limits.restart()))
    # It is that of the first restart after which all served, and ends with its last server.
    for restart, ended in ((phases[-2], phases[-1].span[0]),
                           (phases[-1], span_of("verify", run.clients)[1])):
        if math.isfinite(restart.after(1)):
            phases.append(watched("catch up", (restart.span[0], ended), "catch_up_bytes",
                                  limits.catch_up(), "job_input_bytes_total"))
            phases[-1].span = restart.span[0], restart.span[0] + phases[-1].after(1)
            break
    return [*phases,
            watched("read back", span_of("verify", run.clients), "commands_total", limits.verify())]


def print_table(title: str, heads: str, rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n\n| {heads} |\n|{' --- |' * (heads.count('|') + 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


def spent(machines: list[Machine], span: Span) -> dict[str, float]:
    """Added up, with `all` for the time of every core."""
    sums: dict[str, float] = defaultdict(float)
    for machine in machines:
        for key, rise in machine.spent(span).items():
            sums[key.partition(".")[0]] += rise
    sums["all"] = sum(sums[state] for state in STATES) or 1
    return sums


def busy(machines: list[Machine], span: Span) -> float:
    sums = spent(machines, span)
    return 100 * (1 - (sums["idle"] + sums["iowait"]) / sums["all"])


def total(machines: list[Machine], metric: str, span: Span) -> float:
    return sum(machine.rise(metric, span) for machine in machines)


def times(phase: Phase) -> list[object]:
    why, limit = max(phase.bounds.items(), key=lambda bound: bound[1])
    took = phase.span[1] - phase.span[0]
    over = "" if math.isfinite(phase.after(1)) else "over "
    return [phase.name, f"{over}{took:.1f}", f"{limit:.2f}", f"{over}{took / limit:.0f}",
            *(f"{seconds:.1f}" if math.isfinite(seconds) else "never"
              for seconds in map(phase.after, (0.5, 0.9, 1))), why]


def requests(run: Run, phase: Phase) -> list[object]:
    windows = run.windows(phase.span)
    seconds = WINDOW_S * len(windows) / (len(run.clients) * run.plan.processes) or 1
    answered = sum(window["reads"] + window["writes"] for window in windows)
    return [phase.name, f"{answered / seconds / 1000:,.0f}",
            *(f"{latency_ms(windows, kind, share):g}"
              for kind in ("read", "write") for share in (0.5, 0.99)),
            *(f"{sum(window[key] for window in windows):,}" for key in ("failed", "wrong")),
            f"{max(server.peak('purge_age_ratio', phase.span) for server in run.servers):.2f}",
            sum(server.peak("late_databases", phase.span) > 0 for server in run.servers)]


def shares(run: Run, phase: Phase) -> list[object]:
    sums = spent(run.servers, phase.body)
    parts = [sums[use] for use in (*USES, "steal", "iowait", "idle")]
    return [phase.name, *(f"{100 * part / sums['all']:.1f}"
                          for part in (*parts, sums["all"] - sum(parts)))]


def waits(run: Run, phase: Phase) -> list[object]:
    span = phase.body
    sums = spent(run.servers, span)
    host_s = sums["seconds"] * run.plan.hosts / len(run.servers) or 1
    loops = [rise / each["seconds"] for each in (server.spent(span) for server in run.servers)
             for key, rise in each.items() if key.startswith("running.")]
    syncing = total(run.servers, "fsync_duration_seconds_sum", span)
    unled = [waiting > 0 for server in run.servers
             for _, waiting, _ in server.readings("waiting_replicas", span)]
    return [phase.name, *(f"{100 * share:.0f}" for share in (
        sums["running"] / host_s, max(loops, default=0), sums["queued"] / host_s, syncing / host_s,
        sum(unled) / max(len(unled), 1))),
        f"{1000 * syncing / max(total(run.servers, 'fsync_duration_seconds_count', span), 1):.1f}",
        *(f"{max(shares):.0f}" if shares else "" for shares in (
            [busy([machine], span) for machine in machines if machine.spent(span)]
            for machines in (run.servers, run.etcd, run.clients)))]


def last_ones(run: Run, phase: Phase) -> list[object]:
    """Those that finished last or, where all take as long, were the busiest."""
    span = phase.span[0], phase.span[1] + 1
    work = {server: server.rise(phase.work, span) for server in run.servers}
    last = sorted(run.servers, reverse=True,
                  key=lambda server: (phase.finished.get(server, 0), busy([server], span)))[:3]
    usual = percentile(work.values(), 0.5) or 1
    columns = zip(*((f"{work[server] / usual:.1f}",
                     f"{server.steps['calibrate']['handshake_s'] / run.typical('handshake_s'):.2f}",
                     f"{busy([server], span):.0f}",
                     f"{server.rise('evictions_total', span):.0f}") for server in last))
    return [phase.name, f"`{phase.work}`", *(", ".join(column) for column in columns)]


def counts(run: Run, phase: Phase) -> list[object]:
    span = phase.span[0], phase.span[1] + 1
    etcd = spent(run.etcd, span)
    return [phase.name, *(f"{count / run.plan.tenants:.2f}" for count in (
        total(run.etcd, "etcd_requests", span), 1000 * (etcd["compute"] + etcd["sending"]),
        *(total(run.servers, f"{name}_total", span)
          for name in ("elections", "handovers", "evictions")))),
        *(f"{count / run.plan.hosts:.1f}" for count in (
            etcd["accepted"],
            *(total(run.servers, f"{to}_dials_total", span) for to in ("etcd", "peer"))))]


def print_checks(run: Run) -> None:
    print("\n### Checks\n")
    steps = run.operator.steps
    for key, count in (("first", run.plan.first_creations),
                       ("rest", run.plan.tenants - run.plan.first_creations)):
        print(f"- {count:,} creations took {steps['create'][key]['seconds']:.1f} s.",
              steps["create"][key].get("failed", ""))
    statuses = {step: facts["status"] for step, facts in steps.items() if "status" in facts}
    for step, status in statuses.items():
        print(f"- In `{step}`, `status` took {status['seconds']:.1f} s, and found "
              f"{status['hosts']} hosts and {status['workers']} workers up, and "
              f"{status['serving']} databases serving.")
    before, after = (sum(server.steps[step].get("said", {}).get("markers", 0)
                         for server in run.servers) for step in ("search", "stop"))
    print(f"- Values to be deleted were found on disks {before:,} times, and {after:,} at the end.")
    windows = [window for client in run.clients for window in client.windows]
    print(f"- Of {sum(window['reads'] + window['writes'] for window in windows):,} answers to the "
          f"traffic, {sum(window['wrong'] for window in windows):,} were wrong.")
    failures = Counter((step, facts["failed"].strip()) for machine in run.machines
                       for step, facts in machine.steps.items() if "failed" in facts)
    for (step, why), count in failures.items():
        print(f"- **`{step}` failed** on {count} machines: {why}.")
    for step in ORDER[:-1]:
        if step not in steps and not any(step in server.steps for server in run.servers):
            print(f"- **`{step}` was not taken.**")


def show(run: Run) -> None:
    phases = find_phases(run)
    print(f"The median server: a handshake {1000 * run.typical('handshake_s'):.1f} ms at each end; "
          f"its disk {run.typical('disk_bytes_per_s') / 1e6:.0f} MB/s, and a sync "
          f"{1000 * run.typical('sync_s'):.2f} ms; its link "
          f"{run.typical('network_bytes_per_s') / 1e6:.0f} MB/s, and a round trip "
          f"{1000 * run.typical('trip_s'):.2f} ms.")
    print_table("Seconds", "phase | took | limit | times | half of the servers had finished | 90% "
                "| the last | the limit is", (times(phase) for phase in phases if phase.bounds))
    print_table("Requests", "phase | answered, k/s | read p50, ms | p99 | write p50 | p99 | failed "
                "| wrong | oldest slice, intervals | servers with a late database",
                (requests(run, phase) for phase in phases if run.windows(phase.span)))
    print(f"\n{Limits(run).requests()}")
    print_table("The servers' cores until 90% had finished, %", "phase | computing | sending: "
                "system calls | other programs | disk: system calls | kernel threads | the sampler "
                "| stolen | waiting for a disk | idle | unexplained",
                (shares(run, phase) for phase in phases))
    print_table("What was waited for meanwhile, %", "phase | a host's loop ran | the busiest | a "
                "loop waited for a core | a host was syncing its log | had a replica with no "
                "primary | a sync, ms | the busiest server | member of etcd | client",
                (waits(run, phase) for phase in phases))
    print_table("The last three servers, or the busiest", "phase | work is | their work, over the "
                "median | their time for a handshake, likewise | busy, % | followers evicted",
                (last_ones(run, phase) for phase in phases))
    print_table("Counts", "phase | for each database: etcd's requests | its ms | elections "
                "| handovers | evictions | for each host: connections that etcd took "
                "| dials to etcd, refused ones too | to peers",
                (counts(run, phase) for phase in phases))
    print_checks(run)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("site", type=Path)
    parser.add_argument("records", type=Path, help="a folder with every machine's, at any depth")
    given = parser.parse_args()
    show(Run(read_plan(given.site), given.records))


if __name__ == "__main__":
    main()
