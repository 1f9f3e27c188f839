# Placing Transmission's announces by their heads

This follows [the tracker id](tracker-id.md). Nine known bugs of stock Transmission had one cause: an announce without an id, or with an old one, went to the counter for deaf clients,
which guesses tiers from values alone. Whether it followed another URL instead hung on two flags for the whole launch.

## The rule

A tier's counters are the client's totals less a base, and a base only rises. So each announce needs a lower bound of its tier's base, and the heads give these.

- An announce follows its own line, by its id or else by its URL.
- It follows other lines if it has none, if its own was superseded, or if it goes on after a pause that its own line never reported. Of the live heads, the lowest counts.
- A line is superseded only by a URL that could follow no other head.
- A resume goes on from the totals of the pause, whichever tier has reported them.
- A change of the URLs loses all ids, so what has none because of it was sent after the lines before.

The counter still decides for a client that has never echoed, and for two tiers under one name. Where an announce may be a straggler it has to agree, or the reply only offers the bytes.
