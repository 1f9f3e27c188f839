# Ending a rotation of the operator's token

## The problem

The token lies in a file on each node, so that it works without a majority. A node that had not restarted kept a leaked one after the rotation had ended.

## Options

| option | verdict |
| --- | --- |
| Have a running node drop its token once two others have changed from it | Built, and taken out. It did nothing with fewer than two restarts, and the script of F23 showed that it leaves the last node without any token while the files are changed by hand. |
| Keep the new token in the directory for good | Whoever has the leaked token could make one that outlives a change of every file. |
| Refuse `end-rotation` until every node has presented the new token (chosen) | A dead node holds the command up, which is true to what that node would accept. |
| Let the old token's expired record refuse it (chosen too) | It ends at a known time whatever the nodes do, so a short overlap answers a leak at once. |

The record has a new name, so a rotation that an earlier release began and left behind locks nobody out at the upgrade.

## What is left

Changing the files by hand, without a rotation, ends the old token on each node only as that restarts.
