# Old values and undo

## The problem

An operator's trial replaced 10,000 passkeys with one import. The audit log said "10000 members", and only a restore could bring them back.

## Where old values lie

| option | why not, or why |
| --- | --- |
| In the audit log's entry | An erasure could not remove a member's old passkeys and names without rewriting entries. An entry would have megabytes. |
| The API reads the rows before the write, and logs them | The rows can change in between, and a node that dies leaves a change without old values. |
| In the archive, by subject, written by the command itself (chosen) | An erasure is one range deletion, and "has this changed since?" is one short scan. Repricing reads past multipliers from the same rows. |

Only the last was built. An addition writes no row, only its id in one list for the chunk, since a site moves in with millions. A bridge's import that changes nothing writes nothing.

An entry is named by its act's id. Its number would have been shorter, but the brief log has numbers of its own, and "undo 57" would then have had two meanings.

## What "changed since" means

Comparing the present value with the new one is not enough, because staff may have changed it and changed it back on purpose. So the later rows decide, and an undo cancels the row that it undid.
That lets changes be undone in reverse order, which a test checks against 150 random changes.

A command cannot read the archive, so the sender reads the rows first. The first version assumed that comparing values would cover the moment between that read and the command.
The test that stops a node before each of its calls disproved that at once: another undo and a new change got in between, and the stalled undo then overwrote the change.
The directory now remembers its last 1,024 edited subjects, and sends a chunk back to be read again if one of them is in it.

## The dry run

It copies the rows concerned into an empty directory and runs the import's own code there. A separate comparison would have had to repeat the rules on revival, files and names.

## What it costs

An announce does nothing new, but waits while a chunk of an import is applied. These are three runs of one chunk of 2,500 members, with its encoding and without the archive's writes, on a busy machine.

| the chunk | level 3 | level 4 |
| --- | --- | --- |
| changes nothing | 2.8 to 2.9 ms | 4.2 to 4.8 ms |
| adds all | 3.8 to 4.7 ms | 5.5 to 6.9 ms |
| replaces every passkey | 5.8 to 6.1 ms | 13.3 to 17.8 ms |

On three nodes that shared three cores with their load, replacing 24,900 passkeys took 1.6 s, and undoing that 2.2 s. The slowest announce meanwhile took 190 ms.
