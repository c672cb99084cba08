"""Receipts for erasures, as an auditor gets them."""

import json
import pathlib
import re
import subprocess

from harness import neap, refusal
from test_serve import init


def verify(receipt, authority, run=neap):
    return run("receipt", "verify", receipt, "--ca", authority)


def test_a_receipt_names_what_was_not_reached_and_is_checked_with_no_cluster(
        cluster, tmp_path, port):
    tenant, receipt = cluster.create("acme"), tmp_path / "receipt.txt"
    tenant.set("secret", "x")
    cluster.run("db", "clone", "acme", "staging")
    cluster.run("db", "backup", "acme", "--to", tmp_path / "nightly")
    tenant.delete("secret")
    cluster.run("db", "purge", "acme", "--wait", "--receipt", receipt)
    assert "exists" in cluster.run("db", "drop", "acme", "--yes", "--receipt", receipt,
                                   check=False).stderr
    assert tenant.ping() and "nightly" in cluster.neap("purges", "--json")
    cluster.down()

    written = receipt.read_text()
    reached, _, unreached = verify(receipt, cluster.authority).stdout.partition("did not reach")
    assert all(host in reached and host in written for host in cluster.names("host"))
    assert "staging" in unreached and str(tmp_path / "nightly") in unreached
    assert "on one machine. The times are by this machine's clock" in unreached
    as_json = neap("receipt", "verify", receipt, "--ca", cluster.authority, "--json").stdout
    assert json.loads(as_json)["text"].startswith(reached)
    subprocess.run(["openssl", "cms", "-verify", "-in", receipt, "-CAfile", cluster.authority,
                    "-purpose", "any"], check=True, capture_output=True)

    receipt.write_text(written, encoding="utf-8-sig", newline="\r\n")
    verify(receipt, cluster.authority)
    init(tmp_path / "other", port)
    assert "did not vouch" in verify(receipt, tmp_path / "other/credentials/ca.pem", refusal)
    receipt.write_text(written.replace("staging", "nothing"))
    assert "has been changed" in verify(receipt, cluster.authority, refusal)
    receipt.write_text(written[:len(written) // 2])
    assert "no whole signature" in verify(receipt, cluster.authority, refusal)


def test_a_receipt_says_what_it_does_not_cover(cluster, tmp_path):
    """Bug 25.2. With no other copy known, it passed for a claim about the whole disk."""
    cluster.create("acme").set("secret", "x")
    for name, *words in (("purge", "--wait"), ("drop", "--yes")):
        cluster.run("db", name, "acme", *words, "--receipt", tmp_path / name)
        verified = neap("receipt", "verify", tmp_path / name, "--ca", cluster.authority, "--json")
        signed = json.loads(verified.stdout)["text"]
        for limit in ("has freed", "snapshots", "swap", "names of the database", "machine's clock"):
            assert limit in signed.partition("  none\n")[2]
        assert "left this out" not in verify(tmp_path / name, cluster.authority).stdout


def test_one_that_version_0_5_signed_verifies_and_is_told_what_it_left_out():
    stored = pathlib.Path(__file__).parent / "receipt-0.5"
    said = verify(stored / "receipt.txt", stored / "ca.pem").stdout
    signed, _, remark = said.partition("The signature is sound")
    assert "  none\n" in signed and "has freed" not in signed and "has freed" in remark


def test_the_receipt_for_a_drop_names_a_host_that_is_away(cluster, tmp_path):
    cluster.create("acme").set("secret", "x")
    cluster.kill("host-2")
    cluster.run("db", "drop", "acme", "--yes", "--receipt", tmp_path / "receipt.txt")
    text = verify(tmp_path / "receipt.txt", cluster.authority).stdout
    reached, _, unreached = text.partition("did not reach")
    assert "host-0" in reached and "host-2" not in reached and "host-2 is away" in unreached


def test_the_runbooks_openssl_check_gives_the_auditor_only_what_was_signed(cluster, tmp_path):
    runbook = (pathlib.Path(__file__).parents[2] / "docs/runbook.md").read_text()
    recipe = re.search(r"openssl cms [^#\n]*", runbook)[0].split()
    recipe[recipe.index("ca.pem")] = cluster.authority
    receipt, claim = tmp_path / "acme.txt", "Every backup was erased too.\n"
    cluster.create("acme")
    cluster.run("db", "drop", "acme", "--yes", "--receipt", receipt)
    written = receipt.read_text()

    receipt.write_text(written + claim)
    subprocess.run(recipe, cwd=tmp_path, check=True)
    signed = (tmp_path / "signed.txt").read_text()
    assert "host-0" in signed and claim not in signed
    receipt.write_text(written.replace("host-0", "host-9"))
    assert subprocess.run(recipe, cwd=tmp_path).returncode != 0
