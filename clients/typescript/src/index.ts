export { Client, type Options } from "./client.js";
export * from "./errors.js";
export * from "./values.js";
