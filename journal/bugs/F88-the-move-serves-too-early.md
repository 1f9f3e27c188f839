# F88: the first run serves members before their peers are loaded

**Found by.** The tester of the bridges.

**How it showed.** 40 of 40 seeders were acknowledged during the move, and lost their upload since the old tracker's last announce.

**Cause.** Moving in held back only unknown passkeys and torrents, and peers must be loaded after both. The manual's own steps had the same order.

**Fix.** At level 3 the setting `loading` has every announce told to try again, and ends with the move. Loading members under placeholder passkeys would have needed no setting, but a change of passkey unlists the imported peers. Making `moving_in` itself refuse everyone would stop a restored cluster from serving.

**Test.** `TestNobodyIsServedUntilThePeersAreLoaded`.
