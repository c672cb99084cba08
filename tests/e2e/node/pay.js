// node pay.js LIBRARY DATABASE PASSWORD ADDRESS...
//
// Makes payments with WATCH and MULTI, set up as docs/tenants.md says, until it is killed.
// It prints each confirmed one's number, and repeats only those that its library says aborted.
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { createClient, WatchError } from "redis";

const [library, username, password, ...addresses] = process.argv.slice(2);
const ignore = () => {};
let numbers = 0;
let connections = 0;
const nextUrl = () =>
  `redis://${username}:${password}@${addresses[connections++ % addresses.length]}`;

const { open, close } = {
  ioredis: {
    open: () =>
      new Redis(nextUrl(), {
        autoResendUnfulfilledCommands: false, enableOfflineQueue: false, retryStrategy: null,
        lazyConnect: true,
      }),
    close: (client) => client.disconnect(),
  },
  "node-redis": {
    open: () => createClient({ url: nextUrl() }),
    close: (client) => client.isOpen && client.destroy(),
  },
}[library];

async function pay(client, account, number, thinkingMs) {
  await client.watch(account);
  const balance = Number(await client.get(account));
  if (thinkingMs) await sleep(thinkingMs);
  const block = client.multi().set(account, `${balance + 1}`);
  (block.rpush ?? block.rPush).call(block, `${account}:payments`, `${number}`);
  return block.exec().catch((error) => {
    if (!(error instanceof WatchError)) throw error;
  });
}

async function keepPaying(account, thinkingMs) {
  for (;;) {
    const client = open().on("error", ignore);
    try {
      await client.connect();
      for (;;) {
        const number = numbers++;
        while (!(await pay(client, account, number, thinkingMs)));
        console.log(`${number}`);
      }
    } catch {
      close(client);
      await sleep(50);
    }
  }
}

for (let n = 0; n < 16; n++) keepPaying(`account${n}`, 0);
for (let n = 0; n < 6; n++) keepPaying(`account${n}`, 3000);
