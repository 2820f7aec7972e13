import { describeError, openSession } from "./api.js";
import { createElement } from "./dom.js";
import { createField, createParagraph } from "./widgets.js";

/**
 * Shows the login form in parent until the controller accepts the credentials.
 * @param {Element} parent
 * @param {string | false} reason Why a login is needed, if that is not obvious.
 * @returns {Promise<Session>}
 */
export function requestLogin(parent, reason) {
  const user = createElement("input", { name: "user", autocomplete: "username", required: true });
  const password = createElement("input", {
    name: "password",
    type: "password",
    autocomplete: "current-password",
    required: true,
  });
  const errorText = createElement("p", { class: "critical", role: "alert", hidden: true });
  return new Promise((resolve) => {
    /** @param {Event} event */
    function submitCredentials(event) {
      event.preventDefault();
      openSession({ user: user.value, password: password.value }).then(resolve, (error) => {
        errorText.textContent = describeError(error);
        errorText.hidden = false;
      });
    }
    parent.replaceChildren(
      createElement(
        "form",
        { class: "login", onsubmit: submitCredentials },
        createElement("h1", {}, "Remedial action scheme"),
        reason && createParagraph(reason, "warning"),
        createField("User", user),
        createField("Password", password),
        createElement("button", {}, "Log in"),
        errorText,
      ),
    );
    user.focus();
  });
}
