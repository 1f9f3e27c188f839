# N93: one refused message held back all later events (also part of R84)

**Found by** the tester of outside services.

**How it showed.** A reason with a filtered link stopped a webhook for good.

**Cause.** Every refusal was retried unchanged, in order.

**Fix.** After five failures, with a status that can blame the content, the node sends a `test`. If that is taken, the event is tried again, and then without its free text. It is given up only if a second `test` is taken too.

**What failed.** The first fix used later events as the tests, from the first retry on. The tester of the fixes put the receiver behind a rate limit that answers 403, and events were lost or came out of order.

**Test.** `TestARefusedEventHoldsNoOthersBack` and `TestAReceiverThatRefusesEverythingForAWhileGetsEveryEventWholeAndInOrder`.

**Cost.** Such an event can come without its text, or never, and brings one or two tests with it. One that always gets a 5xx still blocks the webhook, and so does any if the receiver refuses tests.
