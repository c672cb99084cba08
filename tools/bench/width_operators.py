"""What an operator's commands cost, at two sizes."""

from .cluster import running_cluster
from .growth import Meter, at_two_sizes, require
from .harness import Setting
from .load import PASSWORD, tenant_names
from .width_tenants import fleet


def many_databases(setting: Setting, meter: Meter, count: int) -> None:
    """Creating and listing databases, and moving half of them off a host, on 6 hosts."""
    with running_cluster(setting, "--hosts", 6) as cluster:
        names = tenant_names(count)
        with meter.measuring("create", cluster):
            cluster.neap("db", "create", *names, "--families", "a,b,c", "--password", PASSWORD)
        with meter.measuring("list", cluster):
            require({one["name"] for one in cluster.json("db", "list")} == set(names), "db list")
        with meter.measuring("status", cluster):
            cluster.neap("status")
        with meter.measuring("create one more", cluster):
            cluster.neap("db", "create", "another")
        with meter.measuring("drop it", cluster):
            cluster.neap("db", "drop", "another", "--yes")
        with meter.measuring("drain a host", cluster):
            cluster.neap("host", "drain", "host-0")
        require(not any("host-0" in one["replicas"] for one in cluster.json("db", "list")), "drain")


def drops_under_load(setting: Setting, meter: Meter, count: int) -> None:
    """Dropping 10 databases, one after another, from hosts whose other tenants keep writing."""
    with fleet(setting, count, "--skew 0 --size 32MiB") as (cluster, load):
        doomed = [f"doomed-{number}" for number in range(10)]
        cluster.neap("db", "create", *doomed)
        load.take("fill")
        load.begin("run", seconds=10, rate=5000, write_share=1)
        with meter.measuring("10 drops", cluster):
            for name in doomed:
                cluster.neap("db", "drop", name, "--yes")
        meter.figures["the others' write p99 (ms)"] = load.end("run")["writes"]["p99_ms"]
        load.take("read_back")


def copies(setting: Setting, meter: Meter, size_mib: int) -> None:
    """Move, catch-up, clone, backup and restore of one database."""
    flags = f"--size {size_mib}MiB --value-bytes 1000 --connections 8"
    with fleet(setting, 1, flags, "--hosts 4") as (cluster, load):
        load.take("fill")
        cluster.neap("db", "purge", "tenant-0", "--wait")
        replicas = cluster.json("db", "show", "tenant-0")["replicas"]
        spare, = {host["name"] for host in cluster.nodes("host")} - set(replicas)
        with meter.measuring("move", cluster):
            backup = cluster.json("db", "move", "tenant-0", "--to", spare)["replicas"][1]

        cluster.kill(backup)
        load.take("fill")
        cluster.neap("db", "purge", "tenant-0")
        cluster.up()
        with meter.measuring("catch-up", cluster):
            cluster.wait_until_settled()
        cluster.neap("db", "purge", "tenant-0", "--wait")  # Or its rewrite would be counted next.

        with meter.measuring("clone", cluster):
            cluster.neap("db", "clone", "tenant-0", "copy")
        folder = cluster.dir.parent / "backup"
        with meter.measuring("backup", cluster):
            cluster.neap("db", "backup", "copy", "--to", folder)
        cluster.neap("db", "drop", "tenant-0", "--yes")
        with meter.measuring("restore", cluster):
            cluster.neap("db", "restore", "tenant-0", "--from", folder)
        cluster.kill("host")  # So that the tenant logs in again.
        cluster.up()
        load.take("read_back")  # From the restored backup of the clone.


OPERATOR_CASES = {
    "many-databases": at_two_sizes(many_databases, 2400, "databases"),
    "drops-under-load": at_two_sizes(drops_under_load, 500, "tenants"),
    "copies": at_two_sizes(copies, 200, "MiB"),
}
