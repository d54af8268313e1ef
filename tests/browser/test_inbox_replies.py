"""Threads and replies in the inbox page and on the command line."""

import base64
import json
import os
import signal
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path

from playwright.sync_api import Page, expect
from qmix_source.encoding import hash_bytes

from ..conftest import BINARY, Devnet, StartServer, run_process_until_ready, run_until_ready
from .test_inbox_list import get_row, insert_tips
from .test_inbox_page import AUDIT_TIP, OTHER_TIPS, SCREENSHOTS
from .test_inbox_status import suspend_processes

QUESTION = "Thank you. Who asked for the change, and was it before 9/3? <b>Do not</b> send files."


def get_reply_key(thread_id: int) -> bytes:
    return hash_bytes("test reply key", bytes([thread_id]))


def insert_thread_rows(connection: sqlite3.Connection, thread_id: int, text: str) -> None:
    key = get_reply_key(thread_id)
    record = key + hash_bytes("qmix/inbox-record", key)
    sql = "INSERT OR IGNORE INTO threads VALUES (?, randomblob(32), 1, ?)"
    connection.execute(sql, [thread_id, record])
    sql = """INSERT INTO tips (tip_id, received_at, body, thread_id)
             VALUES (randomblob(16), unixepoch() / 3600 * 3600, ?, ?)"""
    connection.execute(sql, [text.encode(), thread_id])


def insert_thread_tip(store: Path, thread_id: int, text: str) -> None:
    with closing(sqlite3.connect(store, timeout=60)) as connection, connection:
        insert_thread_rows(connection, thread_id, text)


def record_quota_rejection(store: Path, thread_id: int) -> None:
    """Marks a published reply as one that the exits omitted, which really takes 65,536 others."""
    with closing(sqlite3.connect(store, timeout=60)) as connection, connection:
        sql = """UPDATE replies SET state = replace(state, 'published', 'over_quota')
                 WHERE thread_id = ?"""
        assert connection.execute(sql, [thread_id]).rowcount == 1


def test_draft_survives_arrivals_and_an_oversized_one_is_refused(
    devnet: Devnet, start_server: StartServer, page: Page, tmp_path: Path
) -> None:
    store, draft = tmp_path / "inbox", page.get_by_label("Reply to the source")
    arguments = [*devnet.get_newsroom_arguments("newsroom-35")[:-1], store]
    page.goto(start_server("newsroom", "serve", *arguments))
    insert_thread_tip(store, 1, AUDIT_TIP)
    insert_thread_tip(store, 2, OTHER_TIPS[0])
    insert_tips(store, OTHER_TIPS[1:])
    get_row(page, 3).click()
    expect(page.locator("#no-replies")).to_be_visible()
    expect(draft).to_be_hidden()

    get_row(page, 1).click()
    draft.fill("é" * 436)
    expect(page.locator("#reply-byte-counter")).to_have_text("872 of 870 bytes, 2 too many")
    page.locator("#send-reply").click()
    expect(page.locator("#reply-error")).to_contain_text("it is 2 bytes too long")
    expect(draft).to_have_value("é" * 436)
    page.screenshot(path=SCREENSHOTS / "inbox-reply-too-long.png")

    draft.fill(QUESTION[:30])
    insert_tips(store, ["junk"] * 600)
    insert_thread_tip(store, 1, "The edit was made on 7 March.")
    expect(page.locator("#thread .badge")).to_have_text("Unread")
    page.keyboard.type(QUESTION[30:])
    get_row(page, 2).click()
    expect(draft).to_have_value("")
    get_row(page, 1).click()
    expect(draft).to_have_value(QUESTION)
    page.locator("#send-reply").dblclick()
    texts = [AUDIT_TIP, "The edit was made on 7 March.", QUESTION]
    expect(page.locator("#thread .tip-text")).to_have_text(texts)
    expect(draft).to_have_value("")
    expect(page.locator("#reply-error")).to_be_hidden()

    insert_thread_tip(store, 1, "The deputy director did, by telephone.")
    expect(page.locator("#counts")).to_contain_text("607 tips")
    page.get_by_label("Threads with replies").check()
    expect(page.locator(".thread-state")).to_have_text(["Follow-up", *["Reply pending"] * 2])
    page.locator("#thread").get_by_role("button", name="Tip 607").click()
    expect(page.locator("#thread > li")).to_have_count(4)
    expect(page.locator("#reader-text")).to_be_in_viewport()
    page.screenshot(path=SCREENSHOTS / "inbox-thread.png")
    page.set_viewport_size({"width": 340, "height": 640})
    page.screenshot(path=SCREENSHOTS / "inbox-thread-narrow.png")
    assert page.locator("#messages").evaluate("node => node.scrollWidth <= node.clientWidth")
    page.get_by_role("button", name="Delete reply").click()
    page.locator("#confirm-delete").click()
    expect(page.locator("#thread > li")).to_have_count(3)

    for _ in range(30):
        insert_thread_tip(store, 1, "more")
    expect(page.locator("#omitted-tips")).to_contain_text("This thread has 33 tips")
    page.locator(".open-tip").last.click()
    expect(page.locator(".open-tip").last).to_have_text("Tip 637")


def test_replies_survive_a_kill_and_are_published(page: Page, tmp_path: Path) -> None:
    store, badge = tmp_path / "newsroom-0.inbox", page.locator(".reply .badge")
    arguments = Devnet(tmp_path).get_newsroom_arguments("newsroom-0")

    def run_command(name: str, *options: str, text: str = "") -> subprocess.CompletedProcess[str]:
        command = [BINARY, "newsroom", name, "--store", str(store), *options]
        return subprocess.run(command, input=text, capture_output=True, text=True, check=False)

    def read_reply(sequence: int) -> tuple[str, str]:
        output = run_command("thread", "--tip", str(sequence), "--json").stdout
        _, reply = map(json.loads, output.splitlines())
        return base64.b64decode(reply["body_base64"]).decode(), reply["state"]

    with run_until_ready("devnet", "up", "--dir", tmp_path, "--groups=1", "--epoch-seconds=3"):
        relays = json.loads((tmp_path / "devnet.json").read_text())["relays"]
        with (
            run_process_until_ready("newsroom", "serve", *arguments) as (pid, url),
            suspend_processes([relay["pid"] for relay in relays]),
        ):
            for thread_id in range(1, 19):
                insert_thread_tip(store, thread_id, OTHER_TIPS[thread_id % 4])
            page.goto(url)
            get_row(page, 1).click()
            page.locator("#reply-text").fill(QUESTION)
            page.locator("#send-reply").click()
            expect(badge).to_have_text("Queued")
            expect(get_row(page, 1).locator(".thread-state")).to_have_text("Reply pending")
            page.locator("#reply-text").fill("A draft")
            page.screenshot(path=SCREENSHOTS / "inbox-reply-queued.png")
            os.kill(pid, signal.SIGKILL)

        refusal = run_command("reply", "--tip=2", text="x" * 871)
        assert refusal.returncode == 2
        assert "871 bytes, and the limit is 870" in refusal.stderr
        run_command("reply", "--tip=2", text="A mistake").check_returncode()
        assert "It was never posted" in run_command("delete-reply", "--reply=2").stderr
        assert run_command("delete-reply", "--reply=2").returncode == 2
        run_command("reply", "--tip=2", text="\ufeffWhen?\r\nWhere?\r\n").check_returncode()
        assert read_reply(2) == ("When?\nWhere?", "queued")
        # A post fails if its epoch ends first.
        fetch = [BINARY, "newsroom", "fetch", *map(str, arguments)]
        assert any(subprocess.call(fetch) == 0 for _ in range(30))
        assert read_reply(2)[1] in {"posted", "published"}
        for sequence in range(3, 18):
            run_command("reply", f"--tip={sequence}", text="When was that?").check_returncode()

        with run_until_ready("newsroom", "serve", *arguments) as url:
            expect(badge).to_have_text("Published")
            # The seventeenth reply exceeds the guaranteed quota.
            for sequence in [2, 17, 1]:
                get_row(page, sequence).click()
                expect(badge).to_have_text("Published")
                expect(get_row(page, sequence).locator(".thread-state")).to_have_text("Answered")
            expect(page.locator("#reply-text")).to_have_value("A draft")
            record_quota_rejection(store, 17)
            get_row(page, 18).click()
            page.locator("#reply-text").fill("Is there more?")
            page.locator("#send-reply").click()
            expect(badge).to_have_text("Waiting for the daily quota")
            expect(page.locator(".reply")).to_contain_text("is posted when the quota renews")
            expect(get_row(page, 18).locator(".thread-state")).to_have_text("Reply pending")
            page.screenshot(path=SCREENSHOTS / "inbox-reply-quota.png")
            paths = ["export/json", "export/csv", "export/text", "threads/1", "tips?limit=50"]
            outputs = [page.request.get(f"{url}api/{path}").text() for path in paths]
    outputs.append(run_command("thread", "--tip=1", "--json").stdout)
    key, tip_id = get_reply_key(1), json.loads(outputs[0].splitlines()[0])["tip_id"]
    for output in outputs:
        assert tip_id in output
        for encoding in [key.hex(), base64.b64encode(key).decode(), ",".join(map(str, key))]:
            assert encoding[:24] not in output
