# N164: a long import undid a later passkey reset

**Found by.** The tester of the fixes for moves and bridges.

**How it showed.** A passkey was reset while `import` loaded 30,000 members. The command succeeded, and the confirmed passkey was unknown.

**Cause.** The fix of [N113](N113-abandoned-import-undoes-a-later-one.md) covered one request. The command sends one for each file and for each 25,000 lines, and each was as new as its own ticket.

**Fix.** A request with `more` leaves the import open, and its reply has the first ticket as `series`. The next request gives that back, and its members and torrents are checked against it. The oldest open import's own rows are no longer noted, or one of over 500,000 rows would refuse itself.

A check of the audit log by the command was rejected, since a write can come between the check and the request.

**Tests.** `TestALaterRequestOfAnImportUndoesNoChangeSinceItsFirst` and `TestASeriesOfRequestsKeepsNoNoteOfItsOwnRows`.

**Cost.** The route has two more parameters. Member and torrent lines that come over an hour after the command's first request can be refused. Below feature level 5 nothing is checked, and a node of an earlier release is sent each request that has `more` a second time without it. Balances and peers are still ordered by their own request's ticket.
