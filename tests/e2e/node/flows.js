// node flows.js URL
//
// For each name that it reads, it has BullMQ add a flow with that id, and prints how that went.
import { createInterface } from "node:readline";
import { FlowProducer } from "bullmq";
import Redis from "ioredis";

const flows = new FlowProducer({ connection: new Redis(process.argv[2]) });
for await (const jobId of createInterface({ input: process.stdin })) {
  const adding = flows.addBulk([{ name: "mail", queueName: "q", data: 1, opts: { jobId } }]);
  console.log(await adding.then(() => "added", (error) => error.message));
}
process.exit();
