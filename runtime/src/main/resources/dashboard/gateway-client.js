const TOKEN_STORAGE_KEY = "ridethrough.token";

/** A stream sends a keep-alive every 2 s, so a longer silence means that the gateway is gone. */
const SILENCE_TIMEOUT_MILLIS = 4000;
const CHANGE_TIMEOUT_MILLIS = 60000;

const JSON_STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/** Parses JSON with every number as a string, since a double cannot hold a 64-bit ID. */
export function parseResultJson(text) {
  return JSON.parse(text.replace(JSON_STRING_OR_NUMBER, (token) => (token[0] === '"' ? token : `"${token}"`)));
}

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** Calls one gateway at a time, and moves to the next when that one fails. */
export class GatewayClient {
  #baseUrls = [new URL(".", location.href).href];
  #index = 0;

  /** Aborts the requests to the gateway in use when the client leaves it. */
  #connection = new AbortController();

  /** Stores no token that a header cannot hold, so that the gateway's 401 prompts again. */
  setToken(token) {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, /^[ -~\xa0-\xff]*$/.test(token) ? token : "");
  }

  hasToken() {
    return Boolean(sessionStorage.getItem(TOKEN_STORAGE_KEY));
  }

  /** Keeps the page's own origin, which may be a proxy, and the gateway in use. */
  updateGateways(cluster) {
    const currentUrl = this.#baseUrls[this.#index];
    const otherUrls = cluster.nodes
      .filter((node) => node.role === "gateway" && node.status === "active" && node.id !== cluster.gateway)
      .map((node) => `${node.url}/`);
    this.#baseUrls = [...new Set([currentUrl, ...otherUrls, new URL(".", location.href).href])];
    this.#index = 0;
  }

  async fetchJson(path, { parse = JSON.parse, signal, handleOpen = () => {} } = {}) {
    let text = "";
    await this.#readBody(path, signal, handleOpen, (chunk) => (text += chunk));
    return parse(text);
  }

  /** Sends a job file to the gateway in use. An empty `token` means the page's. */
  async sendJobFile(method, path, text, token, headers = {}) {
    const bearer = token || sessionStorage.getItem(TOKEN_STORAGE_KEY);
    const signal = AbortSignal.any([this.#connection.signal, AbortSignal.timeout(CHANGE_TIMEOUT_MILLIS)]);
    const response = await fetch(this.#baseUrls[this.#index] + path, { method, body: text, signal, headers: { ...headers, ...(bearer && { Authorization: `Bearer ${bearer}` }) } })
      .catch((cause) => Promise.reject(new Error(`No answer (${cause.message}). The request may have taken effect, and it is safe to send it again.`)));
    const body = await response.json();
    if (!response.ok) throw new ApiError(response.status, body.detail);
    return body;
  }

  /** Reads Server-Sent Events until the stream ends. EventSource could not send a token. */
  async readEvents(path, signal, handleOpen, handleData) {
    let partialLine = "";
    await this.#readBody(path, signal, handleOpen, (chunk) => {
      const lines = chunk.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop();
      for (const line of lines) {
        if (line.startsWith("data: ")) handleData(line.slice("data: ".length));
      }
    });
  }

  async #readBody(path, signal, handleOpen, handleChunk) {
    const connection = this.#connection;
    const leaveGateway = () => this.#leaveGateway(connection);
    let timer = setTimeout(leaveGateway, SILENCE_TIMEOUT_MILLIS);
    try {
      const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
      const response = await fetch(this.#baseUrls[this.#index] + path, {
        headers: token ? { Authorization: `Bearer ${token}` } : {},
        signal: AbortSignal.any([connection.signal, signal].filter(Boolean)),
      });
      if (!response.ok) throw new ApiError(response.status, (await response.json()).detail);
      handleOpen(response);
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        handleChunk(chunk.value);
        clearTimeout(timer);
        timer = setTimeout(leaveGateway, SILENCE_TIMEOUT_MILLIS);
      }
    } catch (error) {
      if (!signal?.aborted && !(error.status < 429)) leaveGateway();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  #leaveGateway(connection) {
    if (connection === this.#connection) {
      this.#index = (this.#index + 1) % this.#baseUrls.length;
      this.#connection = new AbortController();
      connection.abort(new Error("the gateway does not answer"));
    }
  }
}
