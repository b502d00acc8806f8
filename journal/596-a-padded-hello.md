# 596: Bug 96, a padded ClientHello

**How it showed.** After a ClientHello of 63 KB and one request, a gateway kept 110 KB for the connection, against 18 KB, and charged nothing. That is over 700 MiB more on its 8,192 connections.

**Cause.** TLS never frees the buffer of a handshake message, but [516](516-a-gateways-memory.md) forgave all that a connection had sent once it made a request.

**Fix.** The first request is forgiven only its body and 16 KiB. The rest stays charged until the connection closes.

**Test.** `TestBugALongHandshakeIsForgivenAfterOneRequest`.

**Cost.** A front that begins a connection with many large requests at once keeps a charge. It matters only when the 128 MiB are used up, and that connection is then closed early.
