"""The newsroom's commands with a full disk, a slow reader, a signal or each other."""

import fcntl
import json
import os
import resource
import signal
import sqlite3
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest

from ..browser.test_inbox_list import insert_tips
from ..browser.test_inbox_replies import insert_thread_tip
from ..conftest import BINARY, REPOSITORY, Devnet

Argument = str | Path

# Copies the inbox to a small file system, which exists only in the mount namespace of the command.
FULL_DISK_SCRIPT = """mount -t tmpfs -o size=2m tmpfs disk; cp -R inbox* disk
                      head -c 3M /dev/zero >disk/filler || exec "$@" """
FULL_DISK_COMMAND = ["unshare", "--mount", "sh", "-ec", FULL_DISK_SCRIPT, "sh"]


def run_command(
    *arguments: Argument, max_file_bytes: int = resource.RLIM_INFINITY, stdout: int = -1
) -> subprocess.CompletedProcess[str]:
    """A write beyond max_file_bytes fails, as on a full disk."""
    limit = "unlimited" if max_file_bytes == resource.RLIM_INFINITY else max_file_bytes
    script = f'trap "" XFSZ; exec prlimit --fsize={limit} "$@"'
    command = ["sh", "-c", script, "sh", BINARY, "newsroom", *arguments]
    return subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=stdout,
        stderr=subprocess.PIPE,
        text=True,
        check=False,
    )


def run_successfully(*arguments: Argument) -> str:
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def parse_numbers(output: str) -> list[int]:
    return [json.loads(line)["number"] for line in output.splitlines()]


@pytest.fixture
def files(devnet: Devnet, tmp_path: Path) -> list[Argument]:
    """Returns the options for a key file and for its inbox, which is empty."""
    (tmp_path / "key").write_bytes((devnet.path / "mailboxes/newsroom-41.key").read_bytes())
    options: list[Argument] = ["--key", tmp_path / "key", "--store", tmp_path / "inbox"]
    run_successfully("fetch", "--config", devnet.config, *options)
    return options


def write_passphrase(directory: Path, name: str) -> Path:
    (directory / name).write_text(f"the {name} passphrase")
    return directory / name


def test_fetch_waits_for_the_reader_of_a_nonblocking_pipe(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    insert_tips(tmp_path / "inbox", ["x" * 16_000] * 20)
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    command = [BINARY, "newsroom", "fetch", "--json", "--config", devnet.config, *files]
    with subprocess.Popen(command, stdout=writer) as process, open(reader, buffering=4096) as file:
        os.close(writer)
        output = file.read(1)
        time.sleep(1)
        output += file.read()
    assert (process.returncode, parse_numbers(output)) == (0, list(range(1, 21)))


def test_output_file_has_one_whole_line_per_tip_after_a_full_disk_and_a_crash(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    start, path = 64 << 20, tmp_path / "output"
    fetch = ["fetch", "--json", "--config", devnet.config, *files]
    insert_tips(tmp_path / "inbox", ["x" * 2000] * 5)
    with path.open("ab", buffering=0) as file:
        file.truncate(start)
        file.write(b'{"body_base64":"a partial line')
        result = run_command(*fetch, max_file_bytes=start + 7000, stdout=file.fileno())
        assert (result.returncode, "the next fetch prints them" in result.stderr) == (1, True)
        assert run_command(*fetch, stdout=file.fileno()).returncode == 0
    partial_line, _, output = path.read_text()[start:].partition("\n")
    assert (partial_line[-4:], parse_numbers(output)) == ("line", [1, 2, 3, 4, 5])


def test_full_disk_leaves_the_tips_readable_and_is_not_bad_input(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    insert_tips(tmp_path / "inbox", ["ledger"])
    result = run_command("list", *files[2:], max_file_bytes=0)
    assert (result.returncode, "ledger" in result.stdout) == (0, True), result.stderr
    result = run_command("fetch", "--config", devnet.config, *files, max_file_bytes=0)
    assert result.returncode == 1, result.stderr


def test_reply_that_only_the_log_has_room_for_is_reported_as_queued(
    files: list[Argument], tmp_path: Path
) -> None:
    insert_thread_tip(tmp_path / "inbox", 1, "tip")
    (tmp_path / "reply").write_text("When?")
    result = run_command(
        "reply", *files[2:], "--tip=1", tmp_path / "reply", max_file_bytes=48 << 10
    )
    assert (result.returncode, "emptied later" in result.stderr) == (0, True), result.stderr
    assert "When?" in run_successfully("thread", *files[2:], "--tip=1")


def test_passphrase_changes_in_both_files_without_room_for_a_copy_of_the_inbox(
    files: list[Argument], tmp_path: Path
) -> None:
    old, new = (write_passphrase(tmp_path, name) for name in ["old", "new"])
    run_successfully("set-passphrase", *files, "--new-passphrase-file", old)
    change = ["set-passphrase", *files, "--passphrase-file", old, "--new-passphrase-file", new]
    assert "the passphrase is set" in run_command(*change, max_file_bytes=48 << 10).stderr
    run_successfully("backup", *files, "--passphrase-file", new, "--output", tmp_path / "backup")


@pytest.mark.parametrize("name", ["export", "backup", "restore"])
def test_signal_leaves_no_unfinished_file(files: list[Argument], tmp_path: Path, name: str) -> None:
    insert_tips(tmp_path / "inbox", ["x" * 16_000] * 2000)
    run_successfully("backup", *files, "--output", tmp_path / "backup")
    directory = tmp_path / "target"
    arguments = {
        "export": [*files[2:], "--output"],
        "backup": [*files, "--output"],
        "restore": ["--input", tmp_path / "backup", *files[:3]],
    }[name]

    def interrupt_command(signal_number: signal.Signals) -> None:
        """Repeats the command until the signal arrives before its output is complete."""
        command = ["env", "--default-signal", BINARY, "newsroom", name, *arguments]
        while True:
            with subprocess.Popen([*command, directory / "output"]) as process:
                while process.poll() is None and not list(directory.glob("*")):
                    time.sleep(0.001)
                process.send_signal(signal_number)
            if not (directory / "output").exists():
                return
            for path in list(directory.iterdir()):
                path.unlink()

    for signal_number in [signal.SIGINT, signal.SIGTERM, signal.SIGHUP]:
        interrupt_command(signal_number)
        assert list(directory.iterdir()) == []
    interrupt_command(signal.SIGKILL)
    assert (directory / "output.qmix-partial").exists()
    run_successfully(name, *arguments, directory / "output")
    assert [path.name for path in directory.iterdir()] == ["output"]


def test_concurrent_commands_lose_no_key(files: list[Argument], tmp_path: Path) -> None:
    path = write_passphrase(tmp_path, "first")
    run_successfully("set-passphrase", *files, "--new-passphrase-file", path)
    options = [*files[:2], "--passphrase-file", path]
    commands = [["add-key"], ["set-passphrase", "--new-passphrase-file", path]] * 3
    processes = [subprocess.Popen([BINARY, "newsroom", *words, *options]) for words in commands]
    assert [process.wait() for process in processes] == [0] * 6
    run_successfully("backup", *options, *files[2:], "--output", tmp_path / "backup")
    with closing(sqlite3.connect(tmp_path / "backup")) as connection:
        assert len(set(connection.execute("SELECT seed FROM secret_key"))) == 4


def test_backup_restores_after_a_change_of_passphrase(
    files: list[Argument], tmp_path: Path
) -> None:
    old, new = (write_passphrase(tmp_path, name) for name in ["old", "new"])
    run_successfully("set-passphrase", *files, "--new-passphrase-file", old)
    run_successfully("backup", *files, "--passphrase-file", old, "--output", tmp_path / "backup")
    run_successfully(
        "set-passphrase", *files, "--passphrase-file", old, "--new-passphrase-file", new
    )
    (tmp_path / "inbox").unlink()
    restore = ["restore", "--input", tmp_path / "backup", *files, "--passphrase-file", new]
    assert "--backup-passphrase-file" in run_command(*restore).stderr
    run_successfully(*restore, "--backup-passphrase-file", old)
    run_successfully("list", *files[2:], "--passphrase-file", new)


def test_refused_command_leaves_the_inbox_of_another_mailbox_unencrypted(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    key, path = tmp_path / "other.key", write_passphrase(tmp_path, "other")
    key.write_bytes((devnet.path / "mailboxes/newsroom-42.key").read_bytes())
    run_successfully("set-passphrase", "--key", key, "--new-passphrase-file", path)
    for words in [
        ["fetch", "--config", devnet.config],
        ["backup", "--output", tmp_path / "backup"],
        ["set-passphrase", "--new-passphrase-file", path],
    ]:
        result = run_command(*words, "--key", key, *files[2:], "--passphrase-file", path)
        assert (result.returncode, "belongs to another key" in result.stderr) == (2, True)
        run_successfully("list", *files[2:])


def test_successor_of_a_lost_key_is_backed_up_before_it_is_listed(
    files: list[Argument], tmp_path: Path
) -> None:
    (tmp_path / "key").unlink()
    public_key = run_successfully("keygen", *files[:2])
    run_successfully("backup", *files, "--output", tmp_path / "backup")
    key, store = tmp_path / "restored.key", tmp_path / "restored"
    run_successfully("restore", "--input", tmp_path / "backup", "--key", key, "--store", store)
    assert run_successfully("public-key", "--key", key) == public_key


def copy_earlier_inbox(directory: Path) -> bytes:
    """Creates the files `key` and `inbox` of release 0.1, and returns the bytes of the latter."""
    for name in ["key", "inbox"]:
        sample = REPOSITORY / "crates/qmix/tests/samples/newsroom-v2" / name
        (directory / name).write_bytes(sample.read_bytes())
    return (directory / "inbox").read_bytes()


def test_inbox_of_an_earlier_format_is_readable_on_a_full_disk(tmp_path: Path) -> None:
    content = copy_earlier_inbox(tmp_path)
    result = run_command("list", "--store", tmp_path / "inbox", max_file_bytes=0)
    assert (result.returncode, "A stored tip." in result.stdout) == (0, True), result.stderr
    assert (tmp_path / "inbox").read_bytes() == content
    result = run_command(
        "delete-reply", "--store", tmp_path / "inbox", "--reply=1", max_file_bytes=0
    )
    assert (result.returncode, "until it is converted" in result.stderr) == (1, True)

    (tmp_path / "disk").mkdir()
    backup = [BINARY, "newsroom", "backup", "--key=key", "--store=disk/inbox", "--output=backup"]
    subprocess.run([*FULL_DISK_COMMAND, *backup], cwd=tmp_path, check=True)
    restored = ["--store", tmp_path / "restored"]
    run_successfully(
        "restore", "--input", tmp_path / "backup", "--key", tmp_path / "key", *restored
    )
    assert "A stored tip." in run_successfully("list", *restored)


def test_inbox_opens_if_only_its_log_has_room_for_the_conversion(tmp_path: Path) -> None:
    sample = REPOSITORY / "crates/qmix-newsroom/tests/newsroom/samples/inbox-v4/inbox"
    byte_count = (tmp_path / "inbox").write_bytes(sample.read_bytes())
    for _ in range(2):
        result = run_command("list", "--store", tmp_path / "inbox", max_file_bytes=byte_count)
        assert (result.returncode, "A stored tip." in result.stdout) == (0, True), result.stderr


def has_room_for_reserve_after_upgrade(directory: Path) -> bool:
    """Opens a copy of directory/inbox on a disk of 2 MiB."""
    (directory / "disk").mkdir()
    script = """mount -t tmpfs -o size=2m tmpfs disk; cp inbox disk
                "$@"; head -c 512K /dev/zero >disk/filler || echo full"""
    dismiss = [BINARY, "newsroom", "dismiss", "--store=disk/inbox"]
    command = ["unshare", "--mount", "sh", "-ec", script, "sh", *dismiss]
    return not subprocess.check_output(command, cwd=directory)


def test_upgrade_of_a_large_inbox_leaves_room_for_the_reserve(tmp_path: Path) -> None:
    sample = REPOSITORY / "crates/qmix-newsroom/tests/newsroom/samples/inbox-v4/inbox"
    (tmp_path / "inbox").write_bytes(sample.read_bytes())
    insert_tips(tmp_path / "inbox", ["tip"] * 20_000)
    assert has_room_for_reserve_after_upgrade(tmp_path)


def test_conversion_does_not_fill_a_disk_without_room_for_a_copy(tmp_path: Path) -> None:
    copy_earlier_inbox(tmp_path)
    insert_tips(tmp_path / "inbox", ["x" * 2000] * 550)
    assert has_room_for_reserve_after_upgrade(tmp_path)


def test_withdrawal_of_a_reply_on_a_full_disk_leaves_room_for_the_next(
    files: list[Argument], tmp_path: Path
) -> None:
    insert_thread_tip(tmp_path / "inbox", 1, "tip")
    for text in ["When?", "Where?"]:
        (tmp_path / "reply").write_text(text)
        run_successfully("reply", *files[2:], "--tip=1", tmp_path / "reply")
    (tmp_path / "disk").mkdir()
    script = '"$@" --reply=1; head -c 3M /dev/zero >>disk/filler || "$@" --reply=2'
    delete = [BINARY, "newsroom", "delete-reply", "--store=disk/inbox"]
    subprocess.run(
        [*FULL_DISK_COMMAND, "sh", "-ec", script, "sh", *delete], cwd=tmp_path, check=True
    )


def test_inbox_is_not_converted_while_an_earlier_release_has_it_open(tmp_path: Path) -> None:
    copy_earlier_inbox(tmp_path)
    with closing(sqlite3.connect(tmp_path / "inbox")) as old_program:
        old_version = old_program.execute("PRAGMA user_version").fetchall()
        result = run_command("list", "--store", tmp_path / "inbox")
        assert (result.returncode, "stop that release's" in result.stderr) == (1, True)
        assert old_program.execute("PRAGMA user_version").fetchall() == old_version
    assert "A stored tip." in run_successfully("list", "--store", tmp_path / "inbox")


@pytest.mark.parametrize("is_restored", [False, True])
def test_successor_of_an_inbox_that_a_process_still_has_open_is_intact(
    devnet: Devnet, files: list[Argument], tmp_path: Path, is_restored: bool
) -> None:
    insert_tips(tmp_path / "inbox", ["x" * 16_000] * 20)
    run_successfully("backup", *files, "--output", tmp_path / "backup")
    with closing(sqlite3.connect(tmp_path / "inbox", isolation_level=None)) as old_program:
        old_program.executescript("DELETE FROM tips; VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")
        (tmp_path / "inbox").rename(tmp_path / "moved")
        (tmp_path / "inbox-wal").unlink()
        if is_restored:
            run_successfully("restore", "--input", tmp_path / "backup", *files)
        output = run_successfully("fetch", "--json", "--config", devnet.config, *files)
    assert len(parse_numbers(output)) == 20 * is_restored
    assert len(run_successfully("list", "--json", *files[2:]).splitlines()) == 20 * is_restored


def test_terminated_serve_leaves_no_log_although_a_thread_still_uses_the_inbox(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    run_successfully("backup", *files, "--output", tmp_path / "backup")
    command = [BINARY, "newsroom", "serve", "--config", devnet.config, *files]
    with (tmp_path / "inbox-acknowledged").open("a") as lock:
        # The thread that records an acknowledgement waits for this lock, and holds the inbox.
        fcntl.flock(lock, fcntl.LOCK_EX)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                _, url = next(iter(process.stdout or [])).split()
                for _ in range(20):
                    urllib.request.urlopen(f"{url}api/status").close()
            finally:
                process.terminate()
    assert (process.returncode, (tmp_path / "inbox-wal").exists()) == (0, False)
    (tmp_path / "inbox").unlink()
    run_successfully("restore", "--input", tmp_path / "backup", *files)


def run_with_read_errors(
    directory: Path, unreadable_text: str, *arguments: Argument
) -> subprocess.CompletedProcess[str]:
    """Each read whose bytes have unreadable_text fails with EIO."""
    library, source = directory / "fault.so", Path(__file__).with_name("unreadable_text.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    environment = os.environ | {"LD_PRELOAD": str(library), "UNREADABLE_TEXT": unreadable_text}
    command = [BINARY, "newsroom", *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_read_error_resets_no_table(files: list[Argument], tmp_path: Path) -> None:
    with closing(sqlite3.connect(tmp_path / "inbox", isolation_level=None)) as database:
        database.execute("DELETE FROM notices")
        database.execute("INSERT INTO notices (content) VALUES (?)", ['"other_inbox"'])
    run_with_read_errors(tmp_path, "other_inbox", "list", *files[2:])
    with closing(sqlite3.connect(tmp_path / "inbox")) as database:
        assert database.execute("SELECT content FROM notices").fetchall() == [('"other_inbox"',)]
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


def test_inbox_with_an_unreadable_page_has_a_backup(files: list[Argument], tmp_path: Path) -> None:
    # Each tip takes a page.
    insert_tips(tmp_path / "inbox", [f"tip {index}." * 500 for index in range(3)])
    arguments: list[Argument] = ["backup", *files, "--output", tmp_path / "backup"]
    result = run_with_read_errors(tmp_path, "tip 1.", *arguments)
    assert (result.returncode, "inbox is damaged" in result.stderr) == (1, True), result.stderr
    (tmp_path / "inbox").unlink()
    run_successfully("restore", "--input", tmp_path / "backup", *files)
    assert sorted(parse_numbers(run_successfully("list", "--json", *files[2:]))) == [1, 3]


def test_export_of_a_search_reports_a_tip_whose_searched_word_is_damaged(
    files: list[Argument], tmp_path: Path
) -> None:
    insert_tips(tmp_path / "inbox", ["audit", "audit"])
    with closing(sqlite3.connect(tmp_path / "inbox", isolation_level=None)) as database:
        database.execute("UPDATE tips SET (body, received_at) = ('audio', -1) WHERE sequence = 1")
    result = run_command("export", *files[2:], "--search=audit", "--output", tmp_path / "tips.csv")
    assert (result.returncode, "tip 1 has changed" in result.stderr) == (1, True)


def test_fetch_reports_a_damaged_reply(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    insert_thread_tip(tmp_path / "inbox", 1, "tip")
    (tmp_path / "reply").write_text("When?")
    run_successfully("reply", *files[2:], "--tip=1", tmp_path / "reply")
    with closing(sqlite3.connect(tmp_path / "inbox", isolation_level=None)) as database:
        database.execute("UPDATE replies SET record = x'00'")
    result = run_command("fetch", "--config", devnet.config, *files)
    assert "reply 1 in thread 1 is damaged" in result.stderr
    assert "the source may or may not have it" in result.stderr


def test_error_names_a_read_only_mount(files: list[Argument], tmp_path: Path) -> None:
    script = 'mount --bind "$0" "$0"; mount -o remount,bind,ro "$0"; exec "$@"'
    command = ["unshare", "--mount", "sh", "-ec", script, tmp_path, BINARY, "newsroom", "list"]
    result = subprocess.run([*command, *files[2:]], capture_output=True, text=True, check=False)
    assert "inbox is read-only; check the permissions and the mount" in result.stderr


def test_fetch_marks_tips_as_repeats_until_a_restored_inbox_has_caught_up(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    run_successfully("backup", *files, "--output", tmp_path / "backup")
    (tmp_path / "inbox").unlink()
    run_successfully("restore", "--input", tmp_path / "backup", *files)
    for is_marked in [True, False]:
        insert_tips(tmp_path / "inbox", ["tip"])
        output = run_successfully("fetch", "--json", "--config", devnet.config, *files)
        assert json.loads(output).get("may_repeat", False) == is_marked


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_fetch_with_wait_disconnects_at_its_first_tip(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    insert_tips(tmp_path / "inbox", ["tip"])
    start_time = time.monotonic()
    run_command("fetch", "--config", devnet.config, *files, "--wait=120").check_returncode()
    # Without a tip, the connections stay open for the whole time.
    assert time.monotonic() - start_time >= 120


def prepare_bulk_deletion(url: str, headers: dict[str, str], search_text: str) -> str:
    """Sends the page's requests up to the confirmation, and returns the path of the deletion."""

    def request_body(path: str, body: bytes | None = None) -> bytes:
        all_headers = headers | {"content-type": "application/json"}
        request = urllib.request.Request(f"{url}api/{path}", body, all_headers)
        with urllib.request.urlopen(request) as response:
            return bytes(response.read())

    selection_id = int(request_body("selections", request_body(f"sequences?text={search_text}")))
    effects = json.loads(request_body(f"deletion-effects?selection_id={selection_id}"))
    return f"tips?selection_id={selection_id}&reply_selection_id={effects['reply_selection_id']}"


def delete_tips_on_full_disk(
    devnet: Devnet, files: list[Argument], tmp_path: Path, search_text: str | None
) -> tuple[int, int]:
    """Deletes the matches of search_text, or else tip 1.

    Returns the status of the deletion, and the number of remaining tips.
    """
    disk = tmp_path / "disk"
    disk.mkdir()
    serve = [BINARY, "newsroom", "serve", "--config", devnet.config, *files[:3], disk / "inbox"]
    command = [*FULL_DISK_COMMAND, *serve]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
        try:
            _, url = next(iter(process.stdout or [])).split()
            headers = {"origin": "/".join(url.split("/")[:3])}
            path = prepare_bulk_deletion(url, headers, search_text) if search_text else "tips/1"
            request = urllib.request.Request(f"{url}api/{path}", method="DELETE", headers=headers)
            try:
                deletion = urllib.request.urlopen(request)
            except urllib.error.HTTPError as error:
                deletion = error
            with deletion, urllib.request.urlopen(f"{url}api/status") as response:
                return deletion.status, json.load(response)["total_count"]
        finally:
            process.terminate()


@pytest.mark.parametrize(("tip_count", "search_text"), [(1, None), (24, "junk")])
def test_tips_are_deleted_on_a_full_disk(
    devnet: Devnet, files: list[Argument], tmp_path: Path, tip_count: int, search_text: str | None
) -> None:
    insert_tips(tmp_path / "inbox", ["junk" * 4000] * tip_count)
    status, remaining_count = delete_tips_on_full_disk(devnet, files, tmp_path, search_text)
    assert (status // 100, remaining_count) == (2, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_no_tip_is_deleted_on_a_full_disk_without_the_reserve(
    devnet: Devnet, files: list[Argument], tmp_path: Path
) -> None:
    insert_tips(tmp_path / "inbox", ["junk"])
    (tmp_path / "inbox-reserve").unlink()
    assert delete_tips_on_full_disk(devnet, files, tmp_path, None)[1] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_nothing_is_deleted_on_a_disk_that_had_no_room_for_the_reserve(
    files: list[Argument], tmp_path: Path
) -> None:
    insert_thread_tip(tmp_path / "inbox", 1, "tip")
    (tmp_path / "reply").write_text("When?")
    run_command("reply", *files[2:], "--tip=1", tmp_path / "reply").check_returncode()
    (tmp_path / "inbox-reserve").unlink()
    (tmp_path / "disk").mkdir()
    delete = [BINARY, "newsroom", "delete-reply", "--store=disk/inbox", "--reply=1"]
    result = subprocess.run(
        [*FULL_DISK_COMMAND, *delete], cwd=tmp_path, capture_output=True, text=True, check=False
    )
    if "No space left" not in result.stderr:
        result.check_returncode()
    assert result.returncode == 0
