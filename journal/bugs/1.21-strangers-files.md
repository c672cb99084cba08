# 1.21: Neap removed or replaced files that were not its own

**How it showed.** `neap up --dir .` replaced private keys in `credentials/`. `db backup` and a host removed files whose names looked like theirs.

**Cause.** Each took whatever folder it was given for its own.

**Fix.** Each looks before its first write, and refuses a folder in which it would remove or replace something that it can't have written. Other
files may stay, as they always could. `neap up` makes its credentials under another name and renames them, so that an attempt that was cut off
does not look like a stranger's.

**Tests.** `OwnFolder.AFolderWithAStrangersFileIsRefusedAndLeftAlone`, and two in `tests/e2e/test_own_folder.py`.

**Cost.** A folder in which version 0.1 began a backup, and never finished one, must be emptied first.

**A wrong guess.** Refusing every folder that is not empty and has no label would stop a host that died while its emptied folder was being refilled.
