# N94: webhooks waited far longer than a chat asked

**Found by** the tester of outside services, and the tester who followed public reports.

**How it showed.** A wait of 2 s became 600 s, and 40 events took 121 s where 16 would do.

**Cause.** Discord's default version gives `Retry-After` in milliseconds. The pause also went on doubling while events were delivered.

**Fix.** Requests name version 10. `Retry-After` is followed, and a delivery sets the pause back. Each attempt also has a connection of its own, so a silent one is never used again.

**Test.** `TestABurstWaitsOnlyAsLongAsTheChatAsks`, and that of N92.

**Cost.** A handshake for each event.
