// The details dialog. The URL fragment selects its view, so that every view has a link.

import { dialogOpener, getElement, setContent } from "./dom.js";
import { LiveRegion } from "./live.js";
import { createInputError } from "./parse.js";
import { views } from "./views.js";

export const details = new LiveRegion("details-body");

const dialog = /** @type {HTMLDialogElement} */ (getElement("details"));

/** The number of history entries that the dialog's views have added. Each entry's state holds its own value. */
let depth = 0;
let displayedRoute = location.hash;
/** Set from closing the dialog until the browser has left its history entries. */
let isClosing = false;
/** The heading of the card from which the dialog was opened. @type {HTMLElement | null | undefined} */
let openerHeading;

export function initializeDetails() {
  dialog.addEventListener("close", restoreFocus);
  dialog.addEventListener("close", leaveRoutes);
  // A navigation to a fragment removes the focus before popstate.
  document.addEventListener("click", ({ target }) => {
    if (dialog.open || !(target instanceof Element)) return;
    dialogOpener.element = target.closest('a[href^="#"]');
    openerHeading = dialogOpener.element?.closest(".card")?.querySelector("h2");
  });
  window.addEventListener("popstate", showRoute);
  showRoute();
}

/** Focuses the link that opened the dialog, or its card if that link is gone. */
function restoreFocus() {
  if (dialog.open) return;
  const { element } = dialogOpener;
  openerHeading?.setAttribute("tabindex", "-1");
  (element instanceof HTMLElement && element.isConnected ? element : openerHeading)?.focus({ preventScroll: true });
  dialogOpener.element = null;
  openerHeading = null;
}

function leaveRoutes() {
  if (dialog.open || location.hash === "") return;
  isClosing = true;
  if (depth > 0 && depth < history.length) history.go(-depth);
  else showRoute();
}

function showRoute() {
  if (isClosing) history.replaceState({ depth: 0 }, "", location.pathname + location.search);
  isClosing = false;
  depth = history.state?.depth ?? depth + Number(location.hash !== displayedRoute);
  history.replaceState({ depth }, "");
  displayedRoute = location.hash;
  if (displayedRoute === "") {
    details.setLoader();
    dialog.close();
    return;
  }
  const [name, ...parameters] = displayedRoute.slice(1).split("/");
  const view = views.get(name);
  setContent("details-title", view?.title ?? "Unknown link");
  details.setLoader(
    () => view?.load(...parameters) ?? Promise.reject(createInputError(name, "a page of the dashboard")),
    view?.isLocal,
  );
  // The link that had the focus has been removed with the previous view.
  if (dialog.open) getElement("details-title").focus();
  else dialog.showModal();
  dialog.scrollTop = 0;
}
