# J54. A site on MyISAM is paid twice

**Found by** the tester of clients and connectors.

**How it showed.** After 12 restarts of the bridge in mid-page, all 200 members' totals were too high.

**Cause.** A rollback undid the cursor, and those tables kept their rows.

**Fix.** For every site, the dry run and the move refuse a written table whose engine has no transactions, with the statement that converts it. Each page checks again once it holds the tables' metadata locks, which covers a site that has moved in already and a table that is converted later. Nothing is lost meanwhile: the cursor waits, and the status and `/healthz` say why.

**Cost.** One query for each page. A site on such tables gets no credit after the upgrade until it converts them.

**Tests.** `TestNothingIsWrittenToATableWithoutTransactions`, in which a trigger fails every paying page at its end.
