# 26.30: two replicas on the last machine went by its clock

**Found by** asking what would be left of [22.100](22.100-a-lone-replicas-clock.md) once no database had one replica, and then shown on real processes.

**How it showed.** Two hosts shared a machine, and the third, on another, was down. The two came back with their clock an hour fast. A key with 600 s to live was gone, and stayed so when the third returned.

**Cause.** A database that was left on one machine went by that clock, less any step that its host had seen. A host that has just started has seen none. The manual admitted that, though the promise allows one wrong clock.

**Fix, cost and tests.** [A reply needs a second machine's clock](../one-machine-or-several.md), and the time passes no moment that another machine's has not.
