// Calls between the tab and its workers. Each has its own port for the answer.

/** @param {{ postMessage(message: unknown, options: { transfer: MessagePort[] }): void }} target @param {object} message */
export function callThroughPort(target, message) {
  const { port1, port2 } = new MessageChannel();
  target.postMessage(message, { transfer: [port2] });
  return new Promise((resolve, reject) => {
    port1.onmessage = ({ data }) => {
      port1.close();
      if ("error" in data) reject(new Error(data.error));
      else resolve(data.result);
    };
  });
}

/** @param {MessagePort} port @param {() => Promise<unknown>} computeResult */
export async function answerCall(port, computeResult) {
  try {
    port.postMessage({ result: await computeResult() });
  } catch (error) {
    port.postMessage({ error: error instanceof Error ? error.message : String(error) });
  }
}
