# 7.7: a label could cost a sound folder, or hold back the format

**How it showed.** One flipped byte in the label of one of several folders had the host do without that folder. A host that could not write its label
stayed at the old format, and nothing said so. A slow write of one label could lower the format that another had raised.

**Cause.** The folder's id was stored once. A failed write was only logged. The format was set, not raised.

**Fix.** `label-spare` is a second copy. A label that can't be written counts as a failing disk, and `doctor` names a host that is behind the
cluster's format. The format only rises.

**Tests.** `OwnFolder.ADamagedLabelCostsNoFolder` and `ALabelThatCannotBeWrittenIsADiskThatFails`.

**Cost.** One more small file in each folder, and two more cached reads a second.
