"""Runs the main job on a fleet, and shows where its time goes. See docs/drill.md."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from tools.drill.timing.plan import prepare, read_plan
from tools.drill.timing.steps import BEFORE_POWER_LOSS, ORDER, Steps


def rehearse(plan: Path, folder: Path) -> None:
    """Every step, with loopback addresses for machines and SIGKILL for the power loss."""
    site = folder / "site"
    prepare(plan, site)
    read = read_plan(site)
    machines = {name: Steps(site, name, folder / name / "data", folder / name, folder / "out")
                for name in read.machines}
    try:
        for step in ORDER:
            for process in [subprocess.Popen([
                    sys.executable, "-m", "tools.drill.timing", "step", step, "--site", site,
                    "--machine", name, "--data", its.data, "--work", its.work, "--out", its.out])
                    for name, its in machines.items()]:
                process.wait()
            for name in (*read.etcd, *read.servers) if step in BEFORE_POWER_LOSS else ():
                machines[name].kill()
    finally:
        for machine in machines.values():
            machine.kill()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.drill.timing", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, summary in (("prepare", "make the site, which every machine needs"),
                          ("rehearse", "take every step on this machine")):
        command = commands.add_parser(name, help=summary)
        command.add_argument("plan", type=Path, help="a TOML file with the keys in plan.py")
        command.add_argument("folder", type=Path)
    command = commands.add_parser("step", help="take this machine's part in a step")
    command.add_argument("step", choices=ORDER)
    command.add_argument("--machine", required=True, help="its name in the plan")
    for flag, summary in (("site", "from `prepare`"), ("data", "for the nodes' data"),
                          ("work", "for samples and logs, which must outlast a power loss"),
                          ("out", "for the record, which `pack` writes")):
        command.add_argument(f"--{flag}", type=Path, required=True, help=summary)
    given = parser.parse_args()
    if given.command == "step":
        steps = Steps(given.site.resolve(), given.machine, given.data, given.work, given.out)
        facts = steps.take(given.step)
        if steps.operator:
            print(json.dumps(facts))
        sys.exit(facts.get("failed"))
    (prepare if given.command == "prepare" else rehearse)(given.plan, given.folder.resolve())


if __name__ == "__main__":
    main()
