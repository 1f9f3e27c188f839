# N93: one refused message held back all later events (also part of R84)

**Found by** the tester of outside services.

**How it showed.** A reason with a filtered link stopped a webhook for good.

**Cause.** Every refusal was retried unchanged, in order.

**Fix.** After five failures of any kind but a request to slow down, the node sends a `test`. If that is taken, the event is tried twice more, the second time without its free text if the status can blame that. If a second `test` is taken too, the directory notes the event as deferred, from level 5. Later events go on, and the deferred ones are tried in turn for as long as the webhook exists.

**What failed.** The first fix used later events as the tests, from the first retry on. The tester of the fixes put the receiver behind a rate limit that answers 403, and events were lost or came out of order. The second fix gave such an event up. That could not be extended to a 5xx, which says nothing final, and it broke "at least once".

**Test.** `TestARefusedEventHoldsNoOthersBack`, `TestAnEventThatBreaksItsReceiverIsDeferredAndNotLost` and `TestAReceiverThatRefusesEverythingForAWhileGetsEveryEventWholeAndInOrder`.

**Cost.** Such an event holds the others up for about 15 s, brings one or two tests with it, and can come without its text or out of order. A receiver that refuses tests too looks like one that is down, so everything waits for it.
