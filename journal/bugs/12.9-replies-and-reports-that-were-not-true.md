# 12.9, 12.11, 12.12, 12.14, 12.15 and 13.8: small untruths and guesses

| id | what happened | fix | test |
| --- | --- | --- | --- |
| 12.9 | `#!lua flags=no-write` was accepted, and the script wrote. The line was only searched for `no-writes` | It is parsed, and unknown flags and options get Redis's errors | `scripts.txt`; `test_scripts.py` compares with Redis |
| 12.11 | `dir = "~/data"` made a folder called `~` | Every path goes through `ParsePath`, which refuses a part in a shell's syntax unless it exists. So a host that already has such a folder still starts. Expanding it would guess at whose home and environment were meant | `ParsePath.*` |
| 12.12 | After a trim, a group's lag stayed at 900 with nothing to read. Neap had copied Redis 7.0, and was tested against it | The lag is the number of entries after the group's last, which their ranks give exactly, even where Valkey says null. `entries-read` counts on only over entries that are all there, as in Valkey | `streams.txt`; `check_lags` |
| 12.14 | `db show` said `bytes: 0` after 20 MB | What people are shown adds the memory of unflushed writes, and is unknown if no primary can tell it. The pool's forecasts still go by files | `DatabaseViewTest.ItsSizeCountsUnflushedWritesOrIsUnknown` |
| 12.15 | A dropped database's connection answered `PING`, so pools kept it | Once its host has heard, it gets an error for all but `AUTH`, `HELLO`, `RESET` and `QUIT` | `Connections.FailTheirHealthChecksOnceTheDatabaseIsDropped` |
| 13.8 | A host could not start itself again once a package had replaced its program | It runs `/proc/self/exe` itself if the file is gone, and so stays at its version. `ps` then names it `exe` | `test_a_folder_that_could_not_be_opened_is_taken_back_once_a_database_needs_it` |
