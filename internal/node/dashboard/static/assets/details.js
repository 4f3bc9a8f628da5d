// The details dialog. The URL fragment selects its view, so that every view has a link.

import { createParagraph } from "./components.js";
import { getElement, setContent } from "./dom.js";
import { catchRpcError } from "./rpc.js";
import { views } from "./views.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("details"));

export function initializeDetails() {
  dialog.addEventListener("close", () => {
    if (!dialog.open) history.replaceState(null, "", location.pathname);
  });
  window.addEventListener("hashchange", showRoute);
  showRoute();
}

async function showRoute() {
  const route = location.hash;
  const [name, ...parameters] = route.slice(1).split("/");
  const view = views.get(name);
  if (!view) return dialog.close();
  setContent("details-title", view.title);
  setContent("details-body", createParagraph("placeholder", "Loading…"));
  if (!dialog.open) dialog.showModal();
  const content = await view.load(...parameters).catch((error) => [createParagraph("placeholder", catchRpcError(error).message)]);
  if (location.hash === route) setContent("details-body", ...content);
}
