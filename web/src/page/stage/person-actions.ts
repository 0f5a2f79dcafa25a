/** What a teacher or moderator can do to a student, from any list. */

import type { FloorRequest, Person, Session } from "../../lib";
import type { ActionLog } from "../room/action-log";
import { runBusy } from "../ui/activation";
import { chooseAction } from "../ui/dialog";
import { createButton, createIconButton } from "../ui/dom";
import { getString } from "../ui/strings";

export interface PersonActions {
  invite(person: Person): Promise<unknown>;
  unban(person: Person): Promise<unknown>;
  showOptions(person: Person): void;
}

export function createPersonActions(session: Session, log: ActionLog): PersonActions {
  const submit = (kind: "invite" | "unban" | "remove" | "ban", { user, name }: Person) =>
    log.trackRequest(
      getString(`action.${kind}`, { name }),
      session.submitRequest({ kind, user } satisfies FloorRequest),
    );
  return {
    invite: (person) => submit("invite", person),
    unban: (person) => submit("unban", person),
    async showOptions(person) {
      const labels = { remove: getString("person.remove"), ban: getString("person.ban") };
      const kind = await chooseAction(person.name, getString("person.hint"), labels);
      if (kind !== undefined) await submit(kind, person);
    },
  };
}

export function createOptionsButton(person: Person, actions: PersonActions): HTMLElement {
  return createIconButton("more", getString("person.options", { name: person.name }), () =>
    actions.showOptions(person),
  );
}

/** Returns the buttons that invite `person` and that offer removal and a ban. */
export function createPersonButtons(person: Person, actions: PersonActions): [HTMLElement, HTMLElement] {
  const button = createButton("small", getString("hands.invite"), () => runBusy(button, () => actions.invite(person)));
  button.setAttribute("aria-label", getString("action.invite", { name: person.name }));
  return [button, createOptionsButton(person, actions)];
}
