# 24.40: `credentials` relies on reading the catalog

**Found by** a test of operators' tools by a model that had not written the code.

**Open;** no fix was tried. Both come from `FindOtherMachines`, the fix of 21.46.

24.40, which 0.4 lacks: a `rotate` that is killed between the operator's `key.pem` and `cert.pem` can't be run again, since it reads the catalog with that pair. It could use trial credentials, as `CheckAllAccept` does.

24.41: `renew` takes an empty catalog for a whole list of nodes, and skips a host that has moved.
