# 8.44: a backup that only its primary could not reach was never replaced

**How it showed.** In simulated sieges with one link cut. The database stayed at two copies beside a spare host, and the third kept deleted data for as long as the cut lasted.

**Cause.** The controller replaces hosts that it can't reach, and it could reach both.

**Fix.** A replica that is out of sync, and has heard for `--replace-after` that others have a primary, tells the controller that it should go elsewhere.

**Tests.** `ALastingFault.ThatCutsAFollowerOffFromItsPrimaryAloneHasItReplacedAndPurged`.

**Cost.** A copy of the database. It needs format 2.
