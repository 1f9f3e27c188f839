# Ordering the site's calls and the reconciler's passes

A site calls its tracker before or after it commits, and drops a call that fails. A pass reads the tables and sends them seconds later. The first bridge left alone
whatever a call had named in the last two minutes. That one rule caused F21, F82, F86, F90 and F96.

| option | why not |
| --- | --- |
| Read the calls again before each batch | It narrows the race of F21 and leaves it. |
| Send, then look for calls that crossed, and repeat them | A replaced passkey works again in between. |
| Protect only calls that succeeded | A restored cluster lacks those too, and a call still shields the fields that it did not set. |
| Conditional writes in the API | A new feature, and the tracker shows no passkeys to compare. |
| **Notes of fields, and turns** | Built. |

Only the last was built; the others were compared on paper.

A call notes the fields that it sets, and for a member what the committed row had. A pass sends in turns. A turn locks one row of the database, reads the notes, lays them over its rows
and sends those. A note needs a shared lock on that row. So a call is either in the turn's rows or made after them, with any number of bridges.

A note outranks a row if it is newer than the pass, or for two minutes while the row's field is what it was before the call. Once the field has changed, the commit or a later one is there.
A pass stops if another bridge's later pass has sent anything, so older rows never follow newer ones.

The locked row has since become a mutex in the bridge that holds [the lease](bridge-lease.md).

## What is left

- A call that cannot be noted within 5 s is made all the same, and a pass follows at once. A turn that is under way for longer than that can overwrite it until then.
- Notes of torrents, tokens and client lists do not know the row before, so they outrank the table for the whole two minutes.
- A call for a member reads its row first, and takes one short transaction in place of one statement.
