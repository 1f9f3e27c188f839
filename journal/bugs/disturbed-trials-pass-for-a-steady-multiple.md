# Trials beside slow leechers passed for a steady multiple

**Found by** the third tester of real clients.

**How it showed.** In a storm of 141 honest libtorrent clients, eight with slow lines still downloaded after the calm. One to six honest members turned suspect for "a steady multiple", with no bet won and up to 95% held.

**Cause.** A leecher took a block or two during a member's trials. A constant excess over a random length repeats its multiple by chance, and the belief counted that, although the trials were marked as disturbed. It had always left out disturbed serving audits.

**Fix.** From level 3 the belief leaves out disturbed and spoiled trials. The bets are unchanged, since their bound allows for any outside traffic.

**Cost.** It [hid a storm's inflaters](disturbed-trials-hide-a-storms-inflaters.md), so the rule was narrowed. Outside storms no cost was seen. On 400 members and seeds 85000 to 85007, `ring` was paid 1.34% against 1.33%, `ring-subtle` 30% against 33%, and `triplers` 2.6% against 2.5%.

**Test.** `TestAnExcessBesideOtherLeechersIsNoSteadyMultiple` in `internal/core/judge/v2`.
