# N820: a client list that was being loaded shut clients out

**Found by** the tester of connectors, as a lead from reading, and shown by a developer.

**How it showed.** On real processes, a pass that met Gazelle's whitelist in mid-reload copied it to the tracker. The missing clients were refused until the next pass. A blacklist would have let its clients in.

**Cause.** Client lists had none of the guards of the other tables.

**Fix.** A pass that would take a prefix off a list looks again after 5 s, and leaves the lists alone unless the same prefixes are missing. A reload that stalls for longer still passes for a removal.

**N851, open.** The tester of this fix found that a whitelist with an empty prefix, which allows every client, is still copied in mid-reload. The tracker's list is then empty, so no prefix seems to be missing. Clients were refused for 7 s. No fix was tried, and it has no test.

**Test.** `TestAClientListThatIsBeingLoadedShutsOutNoClient`.

**Cost.** A removal that no call of Gazelle's names takes effect 5 s later, and one beside another edit waits for the next pass.
