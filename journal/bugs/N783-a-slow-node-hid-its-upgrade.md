# N783. A node that had been slow hid its part in an upgrade

**Found by** a search for tests that fail now and then. A run of the zones' tests on overloaded cores failed, and we then read every test that depends on the status's repairs.

**Cause.** The status gave each node one need that can wait. A minute of probation, a slow disk or a bad clock came first, and hid that the node holds the upgrade or runs an earlier release. So an operator was not told why the cluster had not switched, and two tests of the held upgrade would have failed after any real stall. We did not see those two fail.

**Fix.** The upgrade has a line of its own. `TestThePrintedStatusNamesEachFault` has both cases, which fail without it.

**`TestZonesThatAreFarLeadNothing` was wrong.** It took any slow node for a distant one, although it runs beside nineteen loaded nodes. With one node stopped for 250 ms of every 400, for ten seconds, it failed. It now fails at once if a round trip is ever called too long, and otherwise waits for up to five minutes until no node is slow. Distance does not pass, so a lasting finding of any kind still fails it. One that distance caused only for a moment, and under another symptom, would now pass. With the same stalls of a far or a near node it passes after their probation.

**Cost.** The status may have one more line for a node.
