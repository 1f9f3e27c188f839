# Old copies set no price

This adds to [terms on bytes](terms-on-bytes.md).

## Problem

A record of clients under faults had 13 of 3,053 deaf clients charged or awarded too little, each after a copy, a resume and a change of
multipliers. The checker was right. `TestCopiesChangeNoPrice` plays the same clients against one shard, and shrinks each failure.

We guessed that the wait for proof lent the bytes their terms. In fact a copy left its own terms in the account in three ways:

- As a ceiling, although its `left` could not belong to the present run. That is the recorded case.
- As an offer, because the counter lets any request promise bytes in case it is fresh. That takes a gap of over a patience, so the record, which is played at intervals of seconds, never showed it. At 30 minutes it was the most frequent way, and also charged too much.
- As an unplaced report, which also reached clients that echo.

## Decision

One test, `isOldCopy`, keeps a request that has counted nothing from all three. The request must repeat an earlier one or be overtaken. It is then old if
it is overtaken, if its `left` does not fit the client's last word, if it comes just after that word, or if it is redirected, since following the redirect brings terms.

| 10,000 lives, mispriced | before | after |
| --- | --- | --- |
| Deaf, at an interval of 6 s, hurrying or keeping it | 182 | 3 |
| Deaf, at 5 minutes, hurrying | 174 | 4 |
| Deaf, at 30 minutes | 1,472 | 1 |
| Echoing, at 30 minutes | 197 | 0 |

Every seed that still fails did so before.

## Steps

| step | gain |
| --- | --- |
| Overtaken, `left`, and anything within the grace | All of the above but for one more at 5 minutes, where a true announce fell within the grace. With copies delayed by up to half an interval, 69 of 2,000 remained at 30 minutes. |
| A second in place of the grace for a regular announce; a `completed` of a complete client; a redirected copy | Those 69 became none. These three were not measured apart. |

## Still open

Most of the rest are seeders whose true announce equals one of an earlier run to the byte. A copy sends the same, so those bytes get the lower or the next price.
Two seeds are not traced. In one a copy displaces the running client after a second token, and the rest of its download is free.
