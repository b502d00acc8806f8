"use strict";
// Keeps the page as the program would now write it. Only what differs is touched, so selection, focus and typed text stay.
const gap = 250, patience = 4000; // in milliseconds
const run = document.body.dataset.run;
const pressing = new Set(); // the buttons whose answers are awaited
let sent = 0, shown = 0, failures = 0;

// keyOf tells nodes apart. A button never becomes another under the person's finger.
const keyOf = node => [node.nodeName, node.id, node.nodeName == "BUTTON" && node.value].join();

function copyAttributes(old, fresh) {
	for (const {name} of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
	for (const {name, value} of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
}

function patch(old, fresh) {
	if (old.isEqualNode(fresh)) return;
	if (old.nodeType != Node.ELEMENT_NODE) {
		old.data = fresh.data;
		return;
	}
	copyAttributes(old, fresh);
	// A node that is moved loses focus. So those that stay are left where they are, and the others go in around them.
	const spare = [...old.childNodes];
	const nodes = [...fresh.childNodes].map(node => {
		const like = spare.filter(other => keyOf(other) == keyOf(node));
		const twin = like.find(other => other.isEqualNode(node)) ?? like.find(other => ![...fresh.childNodes].some(n => n.isEqualNode(other)));
		if (!twin) return document.importNode(node, true);
		spare.splice(spare.indexOf(twin), 1);
		patch(twin, node);
		return twin;
	});
	spare.forEach(node => node.remove());
	nodes.forEach((node, i) => old.childNodes[i] == node || old.insertBefore(node, old.childNodes[i] ?? null));
}

// load asks for the page, or presses a button, and reports whether the program answered.
async function load(request) {
	const turn = ++sent;
	try {
		const answer = await fetch(location.href, request ?? {signal: AbortSignal.timeout(patience)});
		const fresh = new DOMParser().parseFromString(await answer.text(), "text/html");
		if (fresh.body.dataset.run != run) throw new Error("another program has the port");
		if (request || turn > shown) {
			shown = request ? sent : turn; // What was asked for during a press may be older than its answer.
			copyAttributes(document.documentElement, fresh.documentElement);
			patch(document.body, fresh.body);
		}
		failures = 0;
	} catch (error) {
		// A browser drops a request when the machine changes networks, so one failure proves nothing.
		if ((++failures > 1 || error.name == "TimeoutError") && document.body.dataset.last != "true") document.body.className = "ended";
	}
	return failures == 0;
}

async function follow() {
	if (document.body.dataset.last == "true") return;
	if (!document.hidden) await load();
	setTimeout(follow, [gap, gap / 2][failures] ?? 4 * gap);
}
setTimeout(follow, gap);
document.addEventListener("visibilitychange", () => document.hidden || load());

document.addEventListener("submit", async event => {
	event.preventDefault();
	const form = event.target, button = event.submitter, field = form.elements.text, text = field?.value ?? "";
	if (pressing.has(button)) return;
	pressing.add(button);
	const sections = () => [...document.querySelectorAll("main > section[id]")], before = sections();
	const answered = await load({method: "POST", body: new URLSearchParams({do: button.value, text})});
	pressing.delete(button);
	const error = document.querySelector("#error, .error");
	(error ?? sections().find(section => !before.includes(section)))?.scrollIntoView({block: "nearest"});
	if (document.activeElement == document.body) document.querySelector("main h1").focus({preventScroll: true}); // The button has gone.
	if (!error && answered && field?.isConnected && field.value == text) form.reset();
});

// repeats reports whether a click came soon after another, and at the same spot. A key's has no spot.
const repeats = (click, last) => click.detail > 0 && click.timeStamp - last?.timeStamp < 1500 && Math.hypot(click.x - last.x, click.y - last.y) < 20;
let lastClick;

document.addEventListener("click", event => {
	const target = event.target, repeated = repeats(event, lastClick);
	if (!target.matches(".grave")) lastClick = event;
	if (target.matches("button") && event.detail > 1 || target.matches(".grave") && repeated) {
		event.preventDefault(); // After the first of a double click, another button may have slid under the pointer.
	} else if (target.matches("nav a")) {
		event.preventDefault();
		history.replaceState(null, "", target.href);
		load();
	} else if (target.matches(".copy")) {
		target.form.elements.text.select();
		if (document.execCommand("copy")) target.nextElementSibling.animate({visibility: ["visible", "visible"]}, 3000);
	}
});
