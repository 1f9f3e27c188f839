#!/usr/bin/env python3
"""Joins a site with its own code to Lanternhold. Copy it, or port it to the site's language.

It registers the members of the site's table, and adds their credit to that table exactly once,
whenever it, the database or a node is killed. docs/site.md explains each step.

    LANTERNHOLD_API=http://10.0.0.1:7002,http://10.0.0.2:7002 LANTERNHOLD_TOKEN=... ./own_site.py site.db

The token needs the scopes manage and feed. The site's own table is

    users (id INTEGER PRIMARY KEY, passkey TEXT, enabled INTEGER, uploaded INTEGER, downloaded INTEGER)

This uses SQLite, which comes with Python. Any database with transactions will do.
"""

import http.client
import itertools
import json
import os
import secrets
import sqlite3
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

# These tables lie beside the site's, so that one transaction covers both. In MySQL all of them must be InnoDB.
SCHEMA = """
CREATE TABLE IF NOT EXISTS lanternhold_cursor (id INTEGER PRIMARY KEY, position TEXT NOT NULL);
INSERT OR IGNORE INTO lanternhold_cursor VALUES (1, '');
CREATE TABLE IF NOT EXISTS lanternhold_registered (id INTEGER PRIMARY KEY, passkey TEXT NOT NULL, enabled INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS lanternhold_refused (id INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS lanternhold_due (id INTEGER PRIMARY KEY, uploaded INTEGER NOT NULL, downloaded INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS lanternhold_unconfirmed (id INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS lanternhold_loading (id INTEGER PRIMARY KEY);
INSERT OR IGNORE INTO lanternhold_loading SELECT 1 FROM lanternhold_cursor WHERE position = '';
CREATE TABLE IF NOT EXISTS lanternhold_credit (
    id INTEGER PRIMARY KEY, awarded INTEGER NOT NULL, charged INTEGER NOT NULL,
    upload_corrected INTEGER NOT NULL, download_corrected INTEGER NOT NULL,
    held INTEGER NOT NULL, standing TEXT NOT NULL, banned INTEGER NOT NULL);
"""

# A round registers no more, in one request, so that credit does not wait for a first load.
MEMBERS_A_ROUND = 10_000
# One member's absurd counter must not overflow a column, and so hold up everyone's credit.
LARGEST = 2**63 - 1


class Refused(Exception):
    """The cluster has said no, and would do so again."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"{message} (HTTP {status})")
        self.status = status


class Tracker:
    """The API of a cluster. Any node answers any request."""

    def __init__(self, urls: list[str], token: str) -> None:
        self.nodes = itertools.cycle(urls)
        self.node = next(self.nodes)
        self.headers = {"Authorization": f"Bearer {token}"}

    def call(self, method: str, path: str, body: object = None) -> Any:
        """Tries each node in turn until one answers. All attempts share a key, so a write takes effect once."""
        lines = body if isinstance(body, list) else [body]  # an import has one row on each line
        headers = self.headers | {"Idempotency-Key": secrets.token_hex(16), "Content-Type": "application/x-ndjson" if lines is body else "application/json"}
        data = None if body is None else "".join(json.dumps(line) + "\n" for line in lines).encode()
        while True:
            try:
                with urllib.request.urlopen(urllib.request.Request(self.node + path, data, headers, method=method), timeout=15) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as error:
                if error.code < 500:
                    raise Refused(error.code, error.read().decode(errors="replace").strip()) from None
                print(f"{self.node}: {error}; trying again", file=sys.stderr)
            except (OSError, http.client.HTTPException) as error:
                print(f"{self.node}: {error}; trying again", file=sys.stderr)
            self.node = next(self.nodes)
            time.sleep(0.5)

    def become_writer(self) -> None:
        """Makes the cluster refuse any write of an earlier run that is still on its way, such as an old passkey."""
        self.headers.pop("Lanternhold-Writer", None)
        writer = secrets.randbits(52) + 1
        self.call("PUT", "/v1/writer", {"id": writer})
        self.headers["Lanternhold-Writer"] = str(writer)


def send_members(tracker: Tracker, rows: list[tuple[int, str, int]]) -> list[int]:
    """Returns those that are refused. An import with a bad line changes nothing, so it is halved until that row holds up no other."""
    try:
        tracker.call("POST", "/v1/import", [{"type": "member", "id": member, "passkey": passkey, "disabled": not enabled} for member, passkey, enabled in rows])
    except Refused as refusal:
        if refusal.status != 400:
            raise
        if len(rows) > 1:
            return send_members(tracker, rows[: len(rows) // 2]) + send_members(tracker, rows[len(rows) // 2 :])
        member = rows[0][0]
        print(f"member {member} is not registered: {refusal}", file=sys.stderr)
        try:  # its last passkey must not go on working, and may be another member's by now
            tracker.call("PATCH", f"/v1/members/{member}", {"passkey": secrets.token_hex(16), "disabled": True})
        except Refused as again:
            if again.status not in (400, 404):  # an erased member has no passkey left
                raise
        return [member]
    return []


def register_members(db: sqlite3.Connection, tracker: Tracker) -> bool:
    """Sends the members whose row differs from what was last sent, and says whether there may be more."""
    changed = db.execute(
        """SELECT u.id, u.passkey, u.enabled
           FROM (SELECT id, COALESCE(passkey, '') AS passkey, COALESCE(enabled, 0) <> 0 AS enabled FROM users) u
           LEFT JOIN lanternhold_registered r ON r.id = u.id
           WHERE r.id IS NULL OR r.passkey <> u.passkey OR r.enabled <> u.enabled
           UNION ALL SELECT id, passkey, 0 FROM lanternhold_registered WHERE enabled AND id NOT IN (SELECT id FROM users)
           LIMIT ?""",
        (MEMBERS_A_ROUND,),
    ).fetchall()
    if not changed:
        return False
    with db:
        db.execute("BEGIN IMMEDIATE")
        # After a crash in between, nobody knows what the tracker has. These rows differ from any of the site's.
        db.executemany("REPLACE INTO lanternhold_registered VALUES (?, ?, 2)", [row[:2] for row in changed])
    refused = send_members(tracker, changed)
    with db:
        db.execute("BEGIN IMMEDIATE")
        db.executemany("REPLACE INTO lanternhold_registered VALUES (?, ?, ?)", changed)
        before = {member for (member,) in db.execute("SELECT id FROM lanternhold_refused")}
        db.executemany("DELETE FROM lanternhold_refused WHERE id = ?", [row[:1] for row in changed])
        db.executemany("INSERT INTO lanternhold_refused VALUES (?)", [(member,) for member in refused])
        # Any other change may have freed the passkey that a refused member needs, as when two have swapped theirs.
        if any(row[0] not in before or row[0] not in refused for row in changed):
            db.execute(
                """UPDATE lanternhold_registered SET enabled = 2
                   WHERE id IN (SELECT id FROM lanternhold_refused) AND passkey IN (SELECT passkey FROM users WHERE LENGTH(passkey) = 32)"""
            )
    return True


def has_passkey(tracker: Tracker, member: int, passkey: str | None) -> bool:
    try:
        return bool(passkey) and tracker.call("GET", "/v1/passkeys/" + urllib.parse.quote(str(passkey), safe=""))["id"] == member
    except Refused as refusal:
        if refusal.status not in (400, 404):
            raise
        return False


def require_known(db: sqlite3.Connection, tracker: Tracker, totals: dict[str, Any]) -> None:
    """Stops if the database has forgotten a member, since it would give that id and its totals to a newcomer."""
    member = totals["member"]
    known, passkey = db.execute(
        """SELECT EXISTS (SELECT 1 FROM lanternhold_loading) OR EXISTS (SELECT 1 FROM lanternhold_registered WHERE id = :id)
           OR EXISTS (SELECT 1 FROM lanternhold_credit WHERE id = :id), (SELECT passkey FROM users WHERE id = :id)""",
        {"id": member},
    ).fetchone()
    inherited = ("claimed", "downloaded", "banned", "upload_added", "upload_removed", "download_added", "download_removed")
    if not known and any(totals.get(field) for field in inherited) and not has_passkey(tracker, member, passkey):
        sys.exit(
            f"the tracker has totals of member {member}, whom this database has never registered, as after the load of an old dump. "
            f"See that no other person has or gets that id, and run: INSERT INTO lanternhold_registered VALUES ({member}, '{secrets.token_hex(16)}', 2)"
        )


def apply_member(db: sqlite3.Connection, totals: dict[str, Any]) -> None:
    """Notes what the site does not have yet."""
    member = totals["member"]
    had = db.execute("SELECT awarded, charged, upload_corrected, download_corrected FROM lanternhold_credit WHERE id = ?", (member,)).fetchone()
    had_awarded, had_charged, had_up, had_down = had or (0, 0, 0, 0)
    # A restored cluster falls back and counts the same bytes again, so only a rise above the highest is new.
    awarded, charged = max(had_awarded, totals["awarded"]), max(had_charged, totals["charged"])
    # Staff's corrections go both ways.
    up = totals.get("upload_added", 0) - totals.get("upload_removed", 0)
    down = totals.get("download_added", 0) - totals.get("download_removed", 0)
    due_up, due_down = db.execute("SELECT uploaded, downloaded FROM lanternhold_due WHERE id = ?", (member,)).fetchone() or (0, 0)
    due_up += awarded - had_awarded + up - had_up
    due_down += charged - had_charged + down - had_down
    db.execute("REPLACE INTO lanternhold_due VALUES (?, ?, ?)", (member, min(due_up, LARGEST), min(due_down, LARGEST)))
    db.execute("DELETE FROM lanternhold_unconfirmed WHERE id = ?", (member,))
    db.execute(
        "REPLACE INTO lanternhold_credit VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        (member, awarded, charged, up, down, totals["held"], totals["standing"], totals["banned"]),
    )


def pay(db: sqlite3.Connection) -> None:
    """Adds to the site's totals, and never overwrites them, since the site changes them too. A member whose row is away is paid when it is back."""
    rows = db.execute("SELECT id, u.uploaded, u.downloaded, d.uploaded, d.downloaded FROM lanternhold_due d JOIN users u USING (id)").fetchall()
    for member, uploaded, downloaded, up, down in rows:
        db.execute("UPDATE users SET uploaded = ?, downloaded = ? WHERE id = ?", (min(uploaded + up, LARGEST), min(downloaded + down, LARGEST), member))
        db.execute("DELETE FROM lanternhold_due WHERE id = ?", (member,))


def apply_feed(db: sqlite3.Connection, tracker: Tracker) -> bool:
    """Applies one page in one transaction with its cursor, and says whether more is waiting."""
    (after,) = db.execute("SELECT position FROM lanternhold_cursor").fetchone()
    page = tracker.call("GET", "/v1/feed?" + urllib.parse.urlencode({"after": after} if after else {}))
    for totals in page["members"]:
        require_known(db, tracker, totals)
    with db:
        # With another database, lock the cursor's row and each member's with SELECT ... FOR UPDATE.
        db.execute("BEGIN IMMEDIATE")
        if db.execute("SELECT position FROM lanternhold_cursor").fetchone() != (after,):
            return True  # another copy of this program has applied the page
        if page["restored"]:  # the backup may lack members and passkeys, so all are sent again
            db.execute("UPDATE lanternhold_registered SET enabled = 2")
            db.execute("INSERT OR IGNORE INTO lanternhold_unconfirmed SELECT id FROM lanternhold_credit")
        for totals in page["members"]:
            apply_member(db, totals)
        if not page["more"] and not page.get("delayed"):  # a restored feed names only the members that have totals in the backup
            for (member,) in db.execute("SELECT id FROM lanternhold_unconfirmed").fetchall():
                apply_member(db, {"member": member, "awarded": 0, "charged": 0, "held": 0, "standing": "good", "banned": False})
        pay(db)
        db.execute("UPDATE lanternhold_cursor SET position = ?", (page["next"],))
    if page["restored"]:
        tracker.become_writer()
    return bool(page["more"]) and not page.get("delayed")


def main() -> None:
    if len(sys.argv) != 2 or not {"LANTERNHOLD_API", "LANTERNHOLD_TOKEN"} <= os.environ.keys():
        sys.exit(__doc__)
    tracker = Tracker(os.environ["LANTERNHOLD_API"].split(","), os.environ["LANTERNHOLD_TOKEN"])
    db = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
    db.executescript(SCHEMA)
    tracker.become_writer()
    while apply_feed(db, tracker):  # before any newcomer is sent, for require_known
        pass
    while True:
        more_credit = apply_feed(db, tracker)
        more_members = register_members(db, tracker)
        if not more_credit and not more_members:
            db.execute("DELETE FROM lanternhold_loading")
            time.sleep(1)


if __name__ == "__main__":
    try:
        main()
    except Refused as refusal:
        sys.exit(str(refusal))
