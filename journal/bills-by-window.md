# Keeping each download's charge, by the window that priced it

A repricing found downloads in the transfers, which are optional, last seven days, and have the time of their delivery. That caused [R63's rest](bugs/R63-withheld-upload-keeps-a-mistaken-price.md), [N441's](bugs/N441-a-charge-keeps-a-repriced-multiplier.md) and [N510](bugs/N510-narrowing-takes-back-refunds.md).

| option | why |
| --- | --- |
| Keep the transfers longer, and add a time | They would still be optional, and they are read in order of delivery, so a late charge needs a scan to the present. |
| Keep only downloads above 100% | A freeleech that was off by mistake charges 100%. |
| One row for each member and usage | It adds a write and a key for every announce of a leecher. |
| One block for each command and window, kept for good | Chosen. A bill takes about 30 bytes, and free download has none. |

A usage carries its window and not its time, so that an outbox still adds up a peer's announces. While a member shard is down, it now grows by one usage for each window of a charged download, as it does by findings.
Each window was compared with the multipliers up to its own end, so a later legitimate change no longer lessened its refund. One earlier in the same window still did, so a usage now carries its minute. An outbox whose member shard is down then grows by one usage for each announce of a charged download, and by one a minute at most.

Bytes that wait for a later request [keep the date of their multiplier](bugs/N691-bytes-that-count-late-miss-their-repricing.md).
The extra write was not timed.
