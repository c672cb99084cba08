"""`neap dashboard`: who may see it, and what headless Chromium makes of it."""

import contextlib
import json
import os
import shutil
import signal
import time
import urllib.error

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from harness import PASSWORD, refusal
from tenants import fill, in_background, live_writes
from tools.local_cluster import wait_until

MARKUP = "<img src=x onerror=alert(1)>"


@contextlib.contextmanager
def dashboard(cluster, port):
    """Yields its link."""
    with in_background(cluster, "dashboard", "--listen", f"127.0.0.1:{port}", "--json") as process:
        yield json.loads(process.stdout.readline())["url"]


@contextlib.contextmanager
def chromium(*flags):
    options = webdriver.ChromeOptions()
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update", "no-proxy-server",
                 "window-size=1400,1400", *flags, *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield driver


@pytest.fixture
def browser():
    with chromium() as driver:
        yield driver


def text(browser, name):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText", name)


def plotted(browser, chart):
    """The highest point of each of the chart's series."""
    return browser.execute_script(
        "return Object.fromEntries(Chart.getChart(arguments[0]).data.datasets.map("
        "line => [line.label, Math.max(...line.data.map(point => point.y ?? point))]))", chart)


def test_only_the_printed_link_opens_it(start_cluster, port, tmp_path):
    cluster = start_cluster("--tls")

    def status(url):
        try:
            return cluster.opener.open(url, timeout=30).status
        except urllib.error.HTTPError as error:
            return error.code

    with dashboard(cluster, port) as link:
        site = f"https://127.0.0.1:{port}/"
        assert link.startswith(site) and status(link) == status(link + "fleet") == 200
        assert status(site) == status(site + "fleet") == status(site + "0" * 32 + "/fleet") == 403
        assert status(link + "why?name=%ff%00") == status(link + "../cluster.json") == 404
        assert "in use" in refusal("dashboard", "--cluster", cluster.file, "--listen",
                                   f"127.0.0.1:{port}")
    with dashboard(cluster, port) as next_link:
        assert status(next_link) == 200 and status(link) == 403

    settings = json.loads(cluster.file.read_text())
    (tmp_path / "cluster.json").write_text(json.dumps({**settings, "credentials": "missing"}))
    assert "missing" in refusal("dashboard", "--cluster", tmp_path / "cluster.json")


def test_it_shows_a_skewed_fleet_through_a_power_loss(start_cluster, port, browser, tmp_path):
    cluster = start_cluster("--interval", "12s", "--slice-size", "32KiB", "--worker-rate", "192KiB")
    for rank in range(1, 21):
        fill(cluster.create(f"tenant-{rank}"), 500 // rank, 1000)

    with dashboard(cluster, port) as link:
        browser.get(link)
        wait_until(lambda: "20 / 20" in text(browser, "tiles"))
        wait_until(lambda: plotted(browser, "demand")["Past"] > 0)

        cluster.run("pool", "set", "--worker-rate", "96KiB")  # A catch-up long enough to be seen.
        cluster.kill(*cluster.names())
        wait_until(lambda: "no host answers" in text(browser, "error"))
        time.sleep(18)  # Past every deadline, and the lateness that is allowed.
        cluster.up()
        wait_until(lambda: "ends by about" in text(browser, "tiles"))
        assert "Catch-up ends" in text(browser, "tiles")
        browser.get_log("browser")  # Forget the requests that failed meanwhile.
        wait_until(lambda: plotted(browser, "lateness")["lateness"] > 1)
        demand = plotted(browser, "demand")
        assert demand["Pool capacity now"] > demand["Average load"] > 0
        assert demand["Forecast"] > demand["Average load"]
        assert min(plotted(browser, "phases").values()) >= 1
        wait_until(lambda: plotted(browser, "waste")["waste"] > 0)
        assert "retries" in text(browser, "refusals-note")
        browser.save_screenshot(str(tmp_path / "dashboard.png"))

        search = browser.find_element(By.ID, "search")
        search.send_keys("NANT-17")
        wait_until(lambda: text(browser, "matches").startswith("1 of 1:"))
        browser.execute_script("document.querySelector('#databases button').click()")
        wait_until(lambda: "tenant-17" in text(browser, "why"))
        assert "Next rewrite" in text(browser, "why")

        # No name may hold markup, but the page must not depend on that.
        browser.execute_script("""
            const [markup, real] = [arguments[0], window.fetch];
            window.fetch = async (url) => new Response(
                (await (await real(url)).text()).replaceAll(/(host|tenant)-/g, markup));""", MARKUP)
        wait_until(lambda: all(MARKUP in text(browser, part)
                               for part in ("hosts", "databases", "findings")))
        assert not browser.find_elements(By.TAG_NAME, "img")
        search.send_keys(MARKUP)
        wait_until(lambda: MARKUP in text(browser, "matches"))

        loaded = browser.execute_script("return performance.getEntriesByType('resource')")
        assert loaded and all(entry["name"].startswith(link) for entry in loaded)
        assert browser.get_log("browser") == []
    wait_until(lambda: "has stopped" in text(browser, "error"))


def listed(browser):
    return browser.execute_script(
        "return [...document.querySelectorAll('#databases button')].map(one => one.textContent)")


def test_every_database_of_a_dead_host_can_be_found_also_on_a_phone(start_cluster, port, browser):
    cluster = start_cluster("--hosts", 4)
    cluster.run("db", "create", *(f"t{number}" for number in range(48)))
    affected = {one["name"] for one in cluster.json("db", "list") if "host-3" in one["replicas"]}
    cluster.kill("host-3")
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 700, "deviceScaleFactor": 1, "mobile": True})
    with dashboard(cluster, port) as link:
        browser.get(link.removesuffix("/"))
        wait_until(lambda: text(browser, "matches").startswith("1 to 20 of 48:"))
        for menu, choice in (("state", "in trouble"), ("host", "host-3")):
            Select(browser.find_element(By.ID, menu)).select_by_visible_text(choice)
            wait_until(lambda: text(browser, "matches").startswith(f"1 to 20 of {len(affected)}:"))
        browser.find_element(By.ID, "next").send_keys(Keys.ENTER)
        wait_until(lambda: text(browser, "matches").startswith(f"21 to {len(affected)} "))
        assert len(listed(browser)) == len(affected) - 20 and set(listed(browser)) < affected

        browser.find_element(By.ID, "search").send_keys("t1", Keys.ENTER)
        wait_until(lambda: text(browser, "why").split("\n")[0] == "t1")
        wait_until(lambda: browser.execute_script("""
            const box = document.getElementById("why").getBoundingClientRect();
            return box.top >= 0 && box.top < innerHeight && box.right <= 390;"""))
        assert browser.execute_script("""
            const why = document.getElementById("why");
            return why.scrollWidth <= why.clientWidth && document.body.scrollWidth <= 390;""")


def test_pages_show_each_database_once_while_their_order_changes(cluster, port, browser):
    names = [f"t{number:02}" for number in range(25)]
    cluster.run("db", "create", *names, "--password", PASSWORD)
    with dashboard(cluster, port) as link:
        browser.get(link)
        wait_until(lambda: text(browser, "matches").startswith("1 to 20 of 25:"))
        # A page that is hidden is not refreshed, just as between two refreshes.
        browser.execute_script("Object.defineProperty(document, 'hidden', {value: true})")
        grown = max(set(names) - set(listed(browser)))
        fill(cluster.redis(grown), 100, 1000)

        def largest():
            cluster.opener.open(link + "fleet", timeout=30).close()
            with cluster.opener.open(link + "search", timeout=30) as found:
                return json.load(found)["databases"][0]["name"]

        wait_until(lambda: largest() == grown)
        first_page = browser.execute_script("""
            document.getElementById("next").click();
            return [...document.querySelectorAll("#databases button")].map(b => b.textContent)""")
        wait_until(lambda: text(browser, "matches").startswith("21 to 25 of 25:"))
        assert sorted(first_page + listed(browser)) == names


def test_it_keeps_the_focus_and_says_why_its_figures_are_old(start_cluster, port, browser):
    cluster = start_cluster("--interval", "2s")
    cluster.create("acme").set("key", "value")
    cluster.run("pool", "pause")
    with in_background(cluster, "dashboard", "--listen", f"127.0.0.1:{port}", "--json") as server:
        browser.get(json.loads(server.stdout.readline())["url"])
        wait_until(lambda: listed(browser))
        browser.execute_script("document.querySelector('#databases button').focus()")
        row = text(browser, "databases")
        wait_until(lambda: text(browser, "databases") != row)
        assert browser.switch_to.active_element.text == "acme"
        wait_until(lambda: (plotted(browser, "lateness")["overdue now"] or 0) > 0)

        server.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: "does not answer" in text(browser, "error"))
            assert browser.execute_script("""
                scrollTo(0, document.body.scrollHeight);
                return document.getElementById("error").getBoundingClientRect().top >= 0;""")
        finally:
            server.send_signal(signal.SIGCONT)
        wait_until(lambda: not text(browser, "error"))
        browser.set_network_conditions(offline=True, latency=0, throughput=0)
        wait_until(lambda: "this browser is offline" in text(browser, "error"))


def test_it_greys_out_while_etcd_hangs_and_soon_tells_of_dead_hosts(cluster, port, browser):
    cluster.create("acme").set("key", "value")
    with dashboard(cluster, port) as link:
        browser.get(link)
        wait_until(lambda: "1 / 1" in text(browser, "tiles") and not text(browser, "error"))
        cluster.pause("etcd-0")
        try:
            wait_until(lambda: "cannot read the catalog" in text(browser, "tiles"))
            # A look now takes about 3 s, which may or may not let its figures grow old.
            browser.execute_script("""
                window.plainFetch = window.fetch.bind(window);
                window.fetch = async (url, options) => {
                  if (url.startsWith("fleet")) await new Promise((go) => setTimeout(go, 6000));
                  return window.plainFetch(url, options);
                };""")
            wait_until(lambda: "slow to answer" in text(browser, "error"))
            browser.execute_script("window.fetch = window.plainFetch")
        finally:
            cluster.resume("etcd-0")
        wait_until(lambda: not text(browser, "error"))
        cluster.kill("host-1")
        wait_until(lambda: "Hosts left out: 1" in text(browser, "waste-note"))


def test_the_filters_list_all_that_the_tiles_count(start_cluster, port):
    cluster = start_cluster("--interval", "2s")
    for name in ("kept", "gone"):
        cluster.create(name).set("key", "value")
    cluster.kill("host-2")
    cluster.run("db", "drop", "gone", "--yes")
    with dashboard(cluster, port) as link:
        def found(state):
            cluster.opener.open(link + "fleet").close()
            with cluster.opener.open(f"{link}search?state={state}") as answer:
                return {one["name"] for one in json.load(answer)["databases"]}

        wait_until(lambda: found("late") == {"kept", "gone"} and found("degraded") == {"kept"})


def test_a_database_at_its_quota_is_in_trouble(cluster, port, browser):
    cluster.create("roomy").set("key", "value")
    fill(cluster.create("full"), 100, 1000)
    cluster.run("db", "set", "full", "--max-bytes", "16KiB")
    cluster.run("db", "purge", "full", "--wait")
    with dashboard(cluster, port) as link:
        browser.get(link)
        Select(browser.find_element(By.ID, "state")).select_by_visible_text("in trouble")
        wait_until(lambda: listed(browser) == ["full"] and "at quota" in text(browser, "databases"))
        assert "1 at quota" in text(browser, "tiles")
        assert "full refuses to grow" in text(browser, "findings")


def test_the_charts_keep_a_missed_deadline_and_show_their_newest_bar(start_cluster, port, browser):
    cluster = start_cluster("--interval", "8s")
    cluster.create("acme").set("key", "value")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-2")
    wait_until(lambda: cluster.json("status")["purge"]["most_late_s"] > 6)
    cluster.up()
    wait_until(lambda: cluster.json("status")["purge"]["most_late_s"] == 0)
    with dashboard(cluster, port) as link:
        browser.get(link)
        wait_until(lambda: "past its deadline" in text(browser, "lateness-note"))
        assert plotted(browser, "lateness")["past its deadline"] > 5
        for chart in ("waste", "lateness", "refusals"):
            assert browser.execute_script("""
                const chart = Chart.getChart(arguments[0]);
                const [before, newest] = chart.data.datasets[0].data.slice(-2);
                return newest.x + 0.49 * (newest.x - before.x) <= chart.scales.x.max;""", chart)


def test_it_names_a_tenant_that_floods(cluster, port, browser):
    quiet = cluster.create("quiet")
    quiet.ping()
    with live_writes(cluster.create("loud")), dashboard(cluster, port) as link:
        browser.get(link)
        wait_until(lambda: [row.split()[0] for row in text(browser, "top").splitlines()[1:]]
                   == ["loud", "quiet"])
