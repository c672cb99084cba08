"""The metrics and the alert rules that we ship, in a real Prometheus."""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.parse

from harness import ROOT
from tenants import fill
from tools.local_cluster import wait_until

SHIPPED = ROOT / "packaging" / "prometheus"
RULES = (SHIPPED / "alerts.yml").read_text()


def promtool(*args, **options):
    done = subprocess.run(["promtool", *args], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


@contextlib.contextmanager
def prometheus(cluster, folder, port):
    """Yields a function from a query to its values. Alerts fire with no wait."""
    targets = [node["http"] for node in cluster.nodes() if node["role"] != "etcd"]
    config = (SHIPPED / "prometheus.yml").read_text().replace("15s", "500ms")
    config = re.sub(r"targets: .*", f"targets: {targets}", config)
    config = re.sub(r"# (scheme|tls_config)", r"\1", config)
    (folder / "prometheus.yml").write_text(re.sub(r"/etc/\S+pem", cluster.authority, config))
    (folder / "alerts.yml").write_text(re.sub(r" +for: .*\n", "", RULES))

    def query(expression):
        url = f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(expression)}"
        try:
            with cluster.opener.open(url, timeout=30) as response:
                return [float(row["value"][1]) for row in json.load(response)["data"]["result"]]
        except urllib.error.URLError:
            return []

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
               f"--web.listen-address=127.0.0.1:{port}", "--log.level=error"]
    with subprocess.Popen(command, cwd=folder) as process:
        try:
            yield query
        finally:
            process.kill()


def test_every_alert_is_valid_tested_and_in_the_runbook():
    promtool("check", "config", SHIPPED / "prometheus.yml")
    promtool("check", "rules", SHIPPED / "alerts.yml")
    promtool("test", "rules", SHIPPED / "alerts_test.yml")
    alerts = set(re.findall(r"alert: (\w+)", RULES))
    assert alerts == set(re.findall(r"alertname: (\w+)", (SHIPPED / "alerts_test.yml").read_text()))
    assert alerts == set(re.findall(r"### (Neap\w+)", (ROOT / "docs" / "runbook.md").read_text()))


def test_metrics_are_well_formed_documented_and_free_of_tenants(start_cluster):
    cluster = start_cluster("--worker-rate", "1MiB")

    def scrape():
        return [cluster.get(name) for name in ("host-0", "worker-0")]

    before = scrape()
    for number in range(6):
        cluster.create(f"private-{number}", "--families", "private").set("private", 1)
    manual = (ROOT / "docs" / "monitoring.md").read_text()
    for earlier, text in zip(before, scrape()):
        promtool("check", "metrics", input=text)
        assert "private" not in text and text.count("\n") == earlier.count("\n")
        for name in re.findall(r"# TYPE neap_[a-z]+_(\w+)", text):
            assert f"`{name}`" in manual


def test_a_tenant_whose_hosts_are_all_dead_is_counted_by_another(start_cluster):
    cluster = start_cluster("--hosts", 7, "--workers", 1)
    cluster.create("acme")
    dead = cluster.json("db", "show", "acme")["replicas"]
    cluster.kill(*dead)
    wait_until(lambda: any("\nneap_host_unreachable_databases 1\n" in cluster.get(host)
                           for host in cluster.names("host") if host not in dead), timeout=90)


def test_prometheus_scrapes_the_fleet_and_its_alerts_fire(start_cluster, tmp_path, port):
    cluster = start_cluster("--tls", "--interval", "2s", "--worker-rate", "1MiB")
    client = cluster.create("acme")
    fill(client, 1000)
    with prometheus(cluster, tmp_path, port) as query:
        def fires(alert):
            return wait_until(lambda: query(f'ALERTS{{alertname="{alert}",alertstate="firing"}}'))

        wait_until(lambda: query("sum(up)") == [5] and query("neap:pool_fullness:ratio > 0"))
        # One scrape that times out hides a node's series until the next.
        for metric in set(re.findall(r"neap_\w+", RULES)):
            wait_until(lambda: query(metric))
        for latency in "host_request_duration", "host_fsync_duration", "worker_job_duration":
            wait_until(lambda: query(
                f"histogram_quantile(0.99, sum by (le) (neap_{latency}_seconds_bucket)) > 0"))
        for panel in json.loads((SHIPPED / "grafana.json").read_text())["panels"]:
            for target in panel["targets"]:
                wait_until(lambda: query(re.sub(r"\$__\w+", "1m", target["expr"])))
        assert query("neap:pool_workers:steady") == [
            cluster.json("status")["pool"]["workers_for_steady_running"]]
        wait_until(lambda: query('absent(ALERTS{severity="critical"})'))

        cluster.kill(*cluster.names("worker"))
        assert fires("NeapPoolDown") and fires("NeapNodesDown") and fires("NeapPurgeLate")
        cluster.kill("host-1", "host-2", *cluster.names("etcd"))
        assert fires("NeapReplicasWaiting") and fires("NeapCatalogUnreachable")
        assert fires("NeapFleetDown")
        cluster.up()
        wait_until(lambda: query('absent(ALERTS{severity="critical"})'))
