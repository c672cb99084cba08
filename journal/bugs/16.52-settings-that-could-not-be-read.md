# 16.52: a rebuild lost the settings that the hosts could not read at their start

etcd was emptied, the power failed, and every host's reads failed for four seconds as it started. Each took its copy of the directory for absent, and then overwrote it.
The rebuild succeeded with the default settings, so nothing erased the archive any more, and no receipt named it. A disk that took over a second would have done the same.
The simulation found it with seed 8302627, when every trial had the archive on. Other settings were lost in the same way, but nothing checks those.

A host that knows no settings now goes on trying to read its copy for a minute. Meanwhile it does not overwrite it, and a rebuild fails and says to run it again.
Waiting for the read before starting lost: a stalled disk must not keep a host from its peers. Waiting for ever lost too, since one bad disk would then block every rebuild.
So the settings are still lost if no host can read its copy for a whole minute.

`ArchivedSecret.IsNamedAfterARebuildFromHostsThatStartedUnableToRead` fails without the fix.

## The minute was a guess

After it, the host overwrote the only copy, and the rebuild went on. The mistake was to think that the choice lay between that and blocking for ever: the operator can decide.
A host now never overwrites a copy that it has not read, unless the catalog has given it settings. A rebuild refuses, and names the hosts and the file. `--accept-loss` lists the settings among its losses, and goes on.
So the last sentence of the second paragraph no longer holds.

A damaged copy was taken for an absent one at once. Its successor now notes that, and a rebuild refuses likewise if no other host knows any settings.
The tests are `ArchivedSecret.HoweverLongTheyStayUnableTo` and `IsGivenUpOnlyByConsent…`.
