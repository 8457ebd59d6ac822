# What the dashboard and `status` say

One text per stall kind was false for some of the kind's reasons: it advised a restart for a non-finite saved
state, and a drain, which needs a step boundary, for a hung group. Advice now depends on the reason too. A test
puts a real job into each of the 11 stalls, reads the page in Chromium, applies the remedy and expects steps.

Found only in the browser or its screenshots:

- Handling status 401 in the script changed nothing. Chromium holds a `fetch` that gets a Basic challenge for
  its password prompt, so the poll timed out and looked like an outage. The poll now gets a Bearer challenge.
- A standby's page showed every group as absent, which it cannot know. It now shows only the history.
- During a stall on bad batches, `status` advised replacing a host. That warning now needs a training job.

`run` stops its service right after the last step, usually between two polls. A service that has a viewer
therefore waits up to 1.3 s. An unconditional wait would slow every short job.

A wrong token ends the handshake before any message, so the service knew only an IP address, which several
groups may share. The handshake's label now has the group. It is unverified, so it labels only groups that are
not connected.

A new job took the most common layout, and in a tie the first. Refusing both sides of a tie would fail faster,
but would end the correct processes too. The service waits and names both sides instead. Until the first epoch,
a differing report repeats the recovery unless a majority is connected.
