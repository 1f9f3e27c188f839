# N93: one refused message held back all later events (also part of R84)

**Found by** the tester of outside services.

**How it showed.** A reason with a filtered link stopped a webhook for good.

**Cause.** Every refusal was retried unchanged, in order.

**Fix.** On a retry, an event that is refused with a status that can blame its content is sent without its free text. If that is refused too, later events are tried. It is given up only if the receiver takes one of those and then refuses it again. So a receiver that refuses everything loses nothing.

**Test.** `TestARefusedEventHoldsNoOthersBack`.

**Cost.** Such an event can come without its text, late, or never. Over 20 in a row, or one that always gets a 5xx, still block the webhook.
