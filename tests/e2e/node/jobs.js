// node jobs.js URL
//
// For each number that it reads, it has BullMQ square all that are below it, and prints the results.
import { createInterface } from "node:readline";
import { Queue, QueueEvents, Worker } from "bullmq";
import Redis from "ioredis";

const options = () => ({ connection: new Redis(process.argv[2], { maxRetriesPerRequest: null }) });
const queue = new Queue("squares", options());
const events = new QueueEvents("squares", options());
const worker = new Worker("squares", async (job) => job.data ** 2, options());
for (const each of [queue, events, worker]) each.on("error", (error) => console.error(error.message));
await events.waitUntilReady();

for await (const line of createInterface({ input: process.stdin })) {
  const jobs = [];
  for (let number = 1; number < Number(line); number++) {
    jobs.push(await queue.add("square", number, number % 4 ? { priority: number } : { delay: 20 }));
  }
  console.log(JSON.stringify(await Promise.all(jobs.map((job) => job.waitUntilFinished(events)))));
}
process.exit();
