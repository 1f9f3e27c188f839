# N460: a retired node hid the settings that a new one lacked

**Found by** the tester of [N90's fix](N90-restore-drops-proxy-settings.md), on real processes.

**How it showed.** Node 1 was retired, and the rest then got `trusted_proxies`. An added node without that setting served announces.

**Cause.** A new node needs what all others have, and the retired one's record still counted.

**Fix.** The directory's leader drops the records of nodes that the roster lacks, and so does each node before it notes its own. The leader alone was too slow for the tester's case, since its rounds are 10 s apart.

**Test.** `TestARetiredNodeHidesNoSettingThatANewOneLacks`.

**Cost.** One read of the roster in each of the leader's rounds.
