# Replacing credentials while the cluster runs

Version 0.1's only cure for a leaked key was new credentials everywhere and a restart of every node at once. Its certificates never ended.

## Three steps
Nodes get their files at different times, so each state must work with the one before: accept the new, use the new, refuse the old.
The secret goes the same way, as a file of two lines. A step that comes too soon cuts nodes off, and they can't be reached to mend it.

| how to know that the last step has arrived | |
| --- | --- |
| trust the operator | one forgotten machine is an outage |
| each node reports a hash of its files | etcd reports nothing, and it is the one that needs a restart: it reads its certificate at every handshake, but its authorities only once |
| **issue a certificate of the next step, and talk to everybody with it** | tests the very thing that the step will do, etcd included, and needs no new message |

Data folders knew their cluster by a hash of the secret. The catalog remembers earlier ids, but a power loss that also took the catalog would then have
made every folder look foreign. So the first rotation writes the id down.

## Receipts
A receipt is clear-signed S/MIME, so it reads as text and `openssl cms` can check it without Neap. Signing with the authority's key was rejected:
that key should lie in a safe, and erasures happen daily. Any member can sign, then, which is as much as members can do anyway.

## Not done: roles
A worker's certificate without `clientAuth` would be refused by hosts and by etcd alike, with no new code. But a worker registers itself in etcd and reads
its cap there, and etcd's JSON gateway has no login by certificate. Roles need hosts to do both for it.
