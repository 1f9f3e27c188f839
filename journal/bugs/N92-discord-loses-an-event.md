# N92: Discord lost an event that it had not confirmed

**Found by** the tester of outside services.

**How it showed.** A mock that follows the reference lost one event of three.

**Cause.** Without `wait=true`, Discord answers before it has saved the message.

**Fix.** Each request asks it to wait.

**Test.** `TestDiscordIsAskedToConfirmByAVersionThatCountsSeconds`.

**Cost.** None.
