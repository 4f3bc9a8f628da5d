// A region whose content is loaded again at every poll, and is marked as soon as it is not current.

import { createHighlight, createParagraph } from "./components.js";
import { createElement, setContent } from "./dom.js";
import { classifyAge } from "./freshness.js";
import { catchRpcError, describeFailure } from "./rpc.js";
import { state } from "./state.js";
/** @import { Content } from "./dom.js" */
/** @import { RpcError } from "./rpc.js" */

/**
 * @typedef {object} Subject
 * @property {() => Promise<Content[]>} load
 * @property {boolean} isLocal The content is from the replica's own records, which need no quorum.
 * @property {boolean} [isLoading]
 * @property {{ content: Element, timeMs: number, usesCache: boolean, renderedAge?: string }} [loaded]
 *   timeMs is the start of the load.
 * @property {RpcError} [failure]
 */

export class LiveRegion {
  /** @type {Subject | undefined} */
  #subject;
  #id;

  /** @param {string} id */
  constructor(id) {
    this.#id = id;
  }

  /** Discards the content at once, and any answer for it that is still to come. @param {Subject["load"]} [load] */
  setLoader(load, isLocal = false) {
    this.#subject = load && { load, isLocal };
    this.renderContent();
    this.reloadContent().catch(reportError);
  }

  async reloadContent() {
    const subject = this.#subject;
    if (!subject || subject.isLoading) return;
    subject.isLoading = true;
    const timeMs = Date.now();
    const previousFailure = state.failure;
    const result = await subject.load().then(
      (content) => ({
        loaded: {
          content: createElement("div", {}, ...content),
          timeMs,
          usesCache: Boolean(previousFailure ?? state.failure),
        },
        failure: undefined,
      }),
      (error) => ({ failure: catchRpcError(error) }),
    );
    Object.assign(subject, result, { isLoading: false });
    this.renderContent();
  }

  renderContent() {
    if (!this.#subject) return setContent(this.#id);
    const { loaded, failure, isLocal } = this.#subject;
    if (!loaded) return setContent(this.#id, failure ? createFailure(failure) : createParagraph("muted", "Loading…"));
    const lacksQuorum = !isLocal && (state.failure || loaded.usesCache);
    const age = failure || lacksQuorum ? "overdue" : classifyAge(loaded.timeMs);
    if (loaded.renderedAge === age) return;
    loaded.renderedAge = age;
    const warning = `Not current: last updated at ${new Date(loaded.timeMs).toLocaleTimeString()}.`;
    return setContent(
      this.#id,
      ...(age === "overdue" ? [createParagraph("caution", warning)] : []),
      createElement("div", { class: age === "current" ? "" : "outdated" }, loaded.content.cloneNode(true)),
    );
  }
}

/** @param {RpcError} failure */
function createFailure(failure) {
  const [title, explanation] = describeFailure(failure);
  const headline = failure.reason === "input" ? title : "No answer yet";
  return createElement(
    "div",
    {},
    createParagraph("value", createHighlight("error", headline)),
    createParagraph("muted", explanation),
  );
}
