// node sharded.js LIBRARY USER PASSWORD ADDRESS CHANNEL
//
// Subscribes to a shard channel through a cluster client, and prints each message. It takes the
// lines "refresh", which has it use the channel's slot and so fetch a new map, and "unsubscribe".
import { createInterface } from "node:readline";
import Redis from "ioredis";
import { createCluster } from "redis";

const [library, username, password, address, channel] = process.argv.slice(2);
const url = `redis://${address}`;
const ignore = () => {};

let client;
let unsubscribe;
if (library === "ioredis") {
  client = new Redis.Cluster([url], { redisOptions: { username, password }, shardedSubscribers: true })
    .on("error", ignore).on("smessage", (_, text) => console.log(text));
  await client.ssubscribe(channel);
  unsubscribe = () => client.sunsubscribe(channel);
} else {
  client = await createCluster({ rootNodes: [{ url }], defaults: { username, password } })
    .on("error", ignore).connect();
  await client.sSubscribe(channel, (text) => console.log(text));
  unsubscribe = () => client.sUnsubscribe(channel);
}
console.log("subscribed");

for await (const line of createInterface({ input: process.stdin })) {
  await (line === "refresh" ? client.get(channel) : unsubscribe());
  console.log(line);
}
process.exit(0);
