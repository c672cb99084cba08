// node drain.js URL COUNT
//
// A BullMQ worker that exits once it has done so many of the jobs that flows.js added.
import { Worker } from "bullmq";
import Redis from "ioredis";

const connection = new Redis(process.argv[2], { maxRetriesPerRequest: null });
const worker = new Worker("q", async () => "sent", { connection });
let left = Number(process.argv[3]);
worker.on("error", (error) => console.error(error.message));
worker.on("completed", () => --left || process.exit());
