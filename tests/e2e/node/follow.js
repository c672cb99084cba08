// node follow.js LIBRARY DATABASE PASSWORD ADDRESS...
//
// Finds the primary through SENTINEL, set up as docs/tenants.md says. For each line that it reads,
// it then increments a key until that works, and prints the result.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createClient, createSentinel } from "redis";

const [library, name, password, ...addresses] = process.argv.slice(2);
const hosts = addresses.map((a) => ({ host: a.split(":")[0], port: Number(a.split(":")[1]) }));
const login = { username: name, password };
const watchful = { ...login, pingInterval: 500, socket: { socketTimeout: 2000 } };
const url = `redis://${name}:${password}@${addresses[0]}/1`;
const ignore = () => {};

const libraries = {
  ioredis: {
    direct: () => new Redis(url),
    following: () =>
      new Redis({
        sentinels: hosts, name, ...login, sentinelUsername: name, sentinelPassword: password,
        failoverDetector: true, commandTimeout: 2000, sentinelCommandTimeout: 2000,
        autoResendUnfulfilledCommands: false, enableOfflineQueue: false,
      }).on("error", ignore),
  },
  "node-redis": {
    direct: () => createClient({ url }).connect(),
    following: () =>
      createSentinel({
        name, sentinelRootNodes: hosts, nodeClientOptions: watchful, sentinelClientOptions: watchful,
        maxCommandRediscovers: 0,
      }).on("error", ignore).connect(),
  },
};

const direct = await libraries[library].direct();
await direct.set("text", "héllo");
const results = await direct.multi().incr("count").get("text").exec();
console.log(JSON.stringify([...results.flat().filter(Boolean), await direct.get("missing")]));
await direct.quit();

const client = await libraries[library].following();
for await (const key of createInterface({ input: process.stdin })) {
  let count;
  while (!(count = await client.incr(key).catch(ignore))) await sleep(50);
  console.log(count);
}
process.exit(0);
