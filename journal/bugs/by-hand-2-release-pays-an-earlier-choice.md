# By hand 2: A release pays a choice that is no longer on the screen

**Found by** a tester who used the console.

**How it showed.** After a preview of four members, the field was changed to one and Release was pressed. All four were paid.

**Cause.** The choice and the button were two forms, and the second held a copy of the first as it was previewed.

**Fix.** The choice is locked while its preview shows. "Change the choice" opens it again, and takes the preview and its button away. One form for both would have put the form's secret into the preview's address, and the console runs no scripts.

**Cost.** One more click to change a choice.

**Test.** `TestAReleasePaysOnlyTheChoiceOnTheScreenInChromium`.
