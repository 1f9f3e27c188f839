# N371: the benchmark claimed pieces that no witness reported

**Found by** the developer who traced [N370](N370-unassigned-witnesses-make-members-suspect.md).

**How it showed.** With windows of 2 s the witnesses' reports began to fail after about 90 windows, and from then on nothing explained their senders' claims.

**Cause.** Its witnesses report every 10 s, which is past such a window's deadline, so the tracker ended their stays. They went on taking pieces, which their peers claimed. The tracker was right to find those unbacked.

**Fix.** A witness whose stay is refused takes nothing more. Its turns still count as failed calls.

**Test.** `TestAWitnessTakesNoPieceOnceItsStayIsRefused` in `internal/load/bench`.

**Cost.** None. The tracker is unchanged.
