# An empty prefix in Gazelle's client list locked clients out

**Found by** reading, and checked against Ocelot's `worker.cpp`, where an empty prefix matches every peer id. Gazelle's form stores one if it is given a space.

**How it showed.** With the rows `''` and `-A`, every other client was refused after the move. Ocelot admits them.

**Cause.** The bridge left the empty row out.

**Fix.** A list with an empty prefix becomes the tracker's empty list. While the tracker's list is empty, a call edits the site's rows in its place. Otherwise one added prefix would lock all others out for two minutes.

UNIT3D's list refuses clients, so an empty row there is still left out.

**Cost.** A call that finds the tracker's list empty fails while the database is away, and the next pass makes up for it.

**Test.** `TestAnEmptyPrefixInGazellesClientListAdmitsEveryClient`.
