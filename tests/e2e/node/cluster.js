// node cluster.js LIBRARY USER PASSWORD ADDRESS
//
// Uses a partitioned database through a cluster client, set up as docs/partitions.md says, and prints
// what it saw. For each line that it reads, it then increments 32 keys until that works.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createCluster } from "redis";

const [library, username, password, address] = process.argv.slice(2);
const url = `redis://${address}`;
const ignore = () => {};
const keys = Array.from({ length: 32 }, (_, i) => `key:${i}`);

const libraries = {
  ioredis: {
    connect: () =>
      new Redis.Cluster([url], { redisOptions: { username, password }, shardedSubscribers: true })
        .on("error", ignore),
    script: (client, text, key) => client.eval(text, 1, key),
    async hear(client, heard) {
      const subscriber = this.connect().on("smessage", (_, text) => heard(text));
      await subscriber.ssubscribe("news");
      await client.spublish("news", "hello");
    },
  },
  "node-redis": {
    connect: () =>
      createCluster({ rootNodes: [{ url }], defaults: { username, password } })
        .on("error", ignore).connect(),
    script: (client, text, key) => client.eval(text, { keys: [key] }),
    async hear(client, heard) {
      await client.sSubscribe("news", heard);
      await client.sPublish("news", "hello");
    },
  },
};

const chosen = libraries[library];
const client = await chosen.connect();
await Promise.all(keys.map((key) => client.set(key, "0")));
const results = await client.multi().incr("count").incr("count").exec();
console.log(JSON.stringify([
  ...results.flat().filter(Boolean),
  await chosen.script(client, "return redis.call('GET', KEYS[1])", "count"),
  await new Promise((heard) => chosen.hear(client, heard)),
]));

async function increment(key) {
  let count;
  while (!(count = await client.incr(key).catch(ignore))) await sleep(50);
  return count;
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(line, ...new Set(await Promise.all(keys.map(increment))));
}
process.exit(0);
