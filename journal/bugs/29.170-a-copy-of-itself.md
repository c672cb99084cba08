# 29.170: a database that was named as a copy of itself

**How it showed.** In a walk through the manual, a database with partitions was rewound, and then purged with `--archive`. The report and the receipt said `related databases keep their own data: acme`, where `acme` was the only database.
They would have said so for ever, and never "every copy". No claim was too large. It took both partitions and a rewind.

**The cause.** A purge looks for relatives of each partition by phase seed, with the seeds of earlier databases of the name. A rewind leaves such a namesake, whose seed is that of today's first partition.
So every other partition found the first, and `Kinship::AddCopies` left out only the very record that it was asked about.

**The fix.** It leaves out every partition of the same database. That costs nothing.

**The test** is `Namesakes.ADatabaseWithPartitionsIsNoCopyOfItself`, which fails without the fix. On real processes the same steps now end in "every copy".
