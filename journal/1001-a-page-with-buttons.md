# 1001: A page with buttons

The client was only a command, and its page could only be read. People who need Hopscotch mostly do not use a terminal, or English.

## Choices

- **Forms, and no script.** The page keeps its policy of `default-src 'none'`. It reloads itself only while no text box is shown, so nothing that is typed or selected is lost.
- **How the browser gets the secret.** As an argument, every local user could read it in the process list. A secret that works once would be a race with them. Checking the
  peer's user needs other code on each system. So the browser is given a file of mode 0600 that leads to the page, and is removed after 30 s. It is in the home directory, because a snap's browser
  reads neither hidden directories nor `/tmp`. That is from snap's documents: only Chromium on Debian was tried.
- **A second lock.** A site that has learnt the secret still cannot press a button, since `http.CrossOriginProtection` refuses its form.
- **It starts disconnected.** Opening the program shows nothing to the border.
- **No title.** A browser's history, which may be synchronised, keeps each page's title and address. Neither now names Hopscotch.
- **Translations are keyed by the English text,** so `Status.Reason` stays a plain string for apps. A test fails if a sentence has no translation, or a translation's sentence has left the code.
  It cannot find a new reason that was never translated: that is shown in English. The translations are by a model, and no native speaker has read them.
