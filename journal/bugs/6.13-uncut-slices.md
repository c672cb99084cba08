# 6.13: every new primary rewrote the slices that one value keeps large

**How it showed.** Each handover of an idle database rewrote its slices with a huge value.

**Cause.** That a rewrite had failed to cut a slice was known only in the primary's memory.

**Fix.** The manifest notes the slice size at which it failed, on the run that it left.

**Test.** `HiddenWaste.ANewPrimaryLeavesASliceThatOneValueKeepsLarge`.

**Cost.** A field of format 3. Such a slice is rewritten once more after `upgrade --finish`, and by each new primary until then.
