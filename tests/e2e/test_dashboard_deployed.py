"""The dashboard as it is deployed: over TLS, for longer than a certificate, and on many hosts."""

import base64
import hashlib
import json
import ssl
import subprocess

import pytest

from harness import LARGE_PORT_BLOCKS, neap, running_cluster
from test_credentials import deploy  # noqa: F401
from test_dashboard import chromium, dashboard, listed, text
from tools.local_cluster import wait_until


def pin_of(certificate):
    key = subprocess.check_output(["openssl", "x509", "-in", certificate, "-pubkey", "-noout"])
    digest = hashlib.sha256(base64.b64decode(b"".join(key.splitlines()[1:-1]))).digest()
    return base64.b64encode(digest).decode()


def test_the_page_works_over_tls(start_cluster, port):
    cluster = start_cluster("--tls")
    cluster.create("acme").set("key", "value")
    trust = "ignore-certificate-errors-spki-list=" + pin_of(cluster.dir / "credentials/cert.pem")
    with dashboard(cluster, port) as link, chromium(trust) as page:
        assert link.startswith("https://")
        page.get(link.removesuffix("/"))
        wait_until(lambda: "1 / 1" in text(page, "tiles") and listed(page) == ["acme"])
        page.execute_script("document.querySelector('#databases button').click()")
        wait_until(lambda: "Next rewrite" in text(page, "why"))
        cluster.kill("host-2")
        wait_until(lambda: "2 / 3" in text(page, "tiles") and not text(page, "error"))
        loaded = page.execute_script("return performance.getEntriesByType('resource')")
        assert loaded and all(entry["name"].startswith(link) for entry in loaded)


def test_it_takes_up_new_credentials(deploy, port):  # noqa: F811
    fleet, address = deploy(True), ("127.0.0.1", port + 45)
    file = fleet.cluster.file
    file.write_text(json.dumps(json.loads(file.read_text()) | {"client_tls": True}))
    with dashboard(fleet.cluster, address[1]):
        old = ssl.get_server_certificate(address)
        neap("credentials", "renew", "--dir", fleet.site)
        wait_until(lambda: ssl.get_server_certificate(address) != old)


@pytest.mark.release_only
def test_a_fleet_of_over_40_hosts_is_shown_whole_and_less_often(tmp_path, port):
    hosts = 60  # So it rests for 1.5 s between looks.
    flags = ("--hosts", hosts, "--memory", "16MiB", "--cache", "8MiB")
    with (running_cluster(tmp_path, *flags, ports=LARGE_PORT_BLOCKS) as cluster,
          dashboard(cluster, port) as link, chromium() as page):
        cluster.run("db", "create", *(f"t{number}" for number in range(hosts)))
        looks = set()

        def look():
            with cluster.opener.open(link + "fleet", timeout=60) as answer:
                looks.add(json.load(answer)["status"]["time"])
            return len(looks)

        wait_until(lambda: look() == 5)
        assert max(looks) - min(looks) > 4 * 1.45

        page.get(link)
        wait_until(lambda: text(page, "tiles").count(f"{hosts} / {hosts}") == 2)
        assert text(page, "hosts").count("host-") == hosts
        cluster.kill("host-57")
        wait_until(lambda: f"{hosts - 1} / {hosts}" in text(page, "tiles"))
        wait_until(lambda: text(page, "hosts").split("\n")[1].split()[:2] == ["host-57", "down"])
        wait_until(lambda: not text(page, "error"))
