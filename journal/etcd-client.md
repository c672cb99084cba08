# Batching swaps into etcd transactions

## The problem
When a host dies, the survivors swap about 2,000 records, and failover has 2 s in all. Creating 24,000 databases is 72,000 swaps. There is no
C++ client for etcd, so calls go through its JSON gateway.

## Options
Each swap wrote four keys of 300 bytes, to three etcd 3.4.23 members with TLS, on one busy 32-vCPU machine.

| | 2,000 swaps | the client's CPU |
| --- | --- | --- |
| a transaction each, over 16 connections | 0.67 s, 0.68 s | 0.21 s, 0.24 s |
| nested in shared transactions, four in flight | 0.19 s | 0.08 s |

Batched, 72,000 swaps took 6.2 s. Nested transactions keep each swap's outcome its own, which one flat transaction would not.

Two of etcd's rules shape a batch. Its limit of 128 counts the outer operations plus the longest nested list. And it makes all
comparisons before any change, so two swaps that share a key must go in different batches.

## Logging in
A user token expires and has to be renewed, and the gateway can't log in by a certificate's name. But it does check client certificates, as long as
etcd's own users stay off. Members are all trusted alike, so that is enough, and it reuses the nodes' certificates.

## Noticing a lost catalog
Comparing the cluster id in replies is too late: the first write has been applied by then. So each new connection starts with a linearizable read,
which also shows that the member has a quorum. The id alone proved too weak, since etcd derives it from its members' URLs and a token: wiped and
started with the same flags, it has the same id. So each set-up makes a new token, and a revision that went back counts too.

At first a node that had noticed refused swaps until restarted, which would have made a rebuild need a restart of the whole fleet. Now the rebuild
leaves its time under a key, and a time later than any seen before ends the refusal.
