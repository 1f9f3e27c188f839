# N342: a key that is heard at two URLs goes unnoticed

**Found by.** The [model of the black box](../a-model-of-the-black-box.md).

**How it showed.** In 4 of 20,000 histories, a trader with several keys crashed, and its next run counted late, although its counters had fallen.

**Cause.** A fresh key may be a further URL's until some key has been heard at two URLs. The series looked for that only in each leg's own key.

**Fix.** It keeps the first URL of each of its four keys.

**Test.** `TestAnyKeyAtTwoURLsShowsThatAFreshKeyIsNoFurtherURLs`. None of 30,000 histories is late now.

**Cost.** Up to 12 bytes in a deaf client's record.
