"""The page of a cluster that needs tokens, as two users see it in turn."""

from selenium.webdriver import Keys

import foresum
from faults.inject import paused
from foresum.cluster import certificates
from foresum.gateway import tokens
from tests.waiting import eventually


def test_two_users_share_a_tab(page, ad_log, tmp_path):
    def sign_in(token):
        page.expect("#sign-in", "needs a token")
        page.find("#token").send_keys(token, Keys.ENTER)
        page.expect("#tables", "events")

    certificates.make(tmp_path, ["127.0.0.1"], days=1)
    key = tokens.read_key(tmp_path)
    ann, bob = tokens.issue(key, "ann", True, 1), tokens.issue(key, "bob", False, 1)
    with (
        foresum.LocalCluster(None, 1, 2, planners=1, certificates=tmp_path / "127.0.0.1") as local,
        foresum.connect(local.url, token=ann, ca=tmp_path / "ca.pem") as db,
    ):
        workers = [node for node in local.nodes if node.role == "worker"]
        db.add_table("events", ad_log, samples=False, private=False)
        db.add_table("wages", ad_log, samples=False, private=True)
        page.get(local.url)
        sign_in(ann)
        page.run("EXPLAIN SELECT count(*) FROM wages a JOIN wages b USING (user_id)")
        page.expect("#meaning", "predictions")
        page.find("#sql").send_keys(" -- a draft")
        page.find("[name=stop]").click()
        page.refresh()
        page.expect("#meaning", "predictions")
        assert page.find("[name=stop]").is_selected()

        page.find("#sign-out").click()
        sign_in(bob)
        assert "wages" not in page.find("body").text + page.find("#sql").get_property("value")
        assert not page.find("[name=stop]").is_selected()
        with paused([pid for node in workers for pid in node.pids]):
            page.run("SELECT (0 * sum(latency_ms % 7))::DECIMAL(38, 9) AS zero FROM events")
            page.expect("#clock", "s so far")
        page.expect("#grade", "Exact")
        page.expect("#rows td", "0.000000000")

        eventually(lambda: len(db.pool().workers) == 2)
        workers[0].kill()
        page.expect("#pool", f"1 worker absent: {workers[0].name}")
        workers[0].start()
        page.until(lambda: "absent" not in page.texts("#pool")[0])
