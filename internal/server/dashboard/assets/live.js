// Polls the node, and keeps the page honest about how old its data is.
'use strict';

const staleAfterMs = 4000; // How late an answer may be before its cards fade.
const shownMoves = 50;
const shownUnavailable = 100;
const gapSeconds = 15; // A longer gap between moves ends a stretch of them.

async function get(path) {
  // Not a relative URL: fetch refuses those of a page whose own has a password.
  const response = await fetch(new URL('api/' + path, location.origin + location.pathname), {signal: AbortSignal.timeout(20000)});
  const text = await response.text();
  if (response.ok) return JSON.parse(text);
  throw new Error(text.startsWith('{') ? JSON.parse(text).error : text);
}

// Each feed has at most one request out, and a hidden page asks nothing. Only the heat map and
// the list of unavailable ranges cost more as ranges multiply, so those are asked for less often then.
const feeds = {
  status: {path: 'status', everyMs: 1000, show: showStatus},
  moves: {path: 'moves', everyMs: 2000, show: showMoves},
  timeline: {path: 'timeline', everyMs: 2000, show: showTimeline},
  events: {path: 'events?limit=40', everyMs: 3000, show: events => $('events').replaceChildren(eventTable(events))},
  top: {path: 'top', everyMs: 5000, show: showTop},
  heat: {path: 'heat?bands=300', everyMs: 3000, show: showHeat},
  unavailable: {path: `ranges?unavailable=true&limit=${shownUnavailable}`, everyMs: 1000, show: showUnavailable, idle: () => !feeds.status.data?.unavailable},
};

async function poll(feed) {
  if (feed.idle?.()) {
    [feed.heard, feed.error] = [Date.now(), null];
    feed.show([]);
  } else if (!document.hidden) {
    try {
      feed.data = await get(feed.path);
      feed.show(feed.data);
      [feed.heard, feed.error] = [Date.now(), null];
    } catch (error) {
      feed.error = error instanceof TypeError || error.name === 'TimeoutError' ? `this node does not answer (${error.message})` : error.message;
    }
    showAge();
  }
  setTimeout(poll, feed.everyMs, feed);
}

const opened = Date.now();
const isOld = feed => feed.heard ? Date.now() - feed.heard > feed.everyMs + staleAfterMs : feed.error || Date.now() - opened > staleAfterMs;

function showAge() {
  for (const card of document.querySelectorAll('[data-feed]')) card.classList.toggle('old', !!isOld(feeds[card.dataset.feed]));
  const {heard, error, data: status} = feeds.status, old = Object.values(feeds).some(isOld);
  $('age').className = old ? 'push warn-text' : 'push muted';
  $('age').textContent = old ? 'Faded parts are out of date' : heard ? `Live, ${clock(heard)}` : '';
  if (isOld(feeds.status)) {
    const headline = heard ? `This page is ${duration((Date.now() - heard) / 1000)} old` : 'No news of the cluster';
    const others = (status?.nodes ?? []).filter(n => n.state === 'live' && n.http && n.http !== location.host).slice(0, 3).map(n => n.http);
    const detail = (error ?? 'this node is slow to answer') + (others.length ? `. Other nodes serve it too: ${others.join(', ')}` : '');
    showVerdict([{tone: 'warn', headline, detail}]);
  } else if (status) {
    const load = status.moves.paused ? 'Balancing and drains are paused.' : status.even ? 'Load is even.' : 'Load is evening out.';
    showVerdict(troubles(status, isOld(feeds.moves) ? [] : feeds.moves.data?.blocked ?? []), `Every range has a leader and all its voters keep up. ${load}`);
  }
}

function showStatus(status) {
  feeds.heat.everyMs = 3000 + status.ranges / 5;
  feeds.top.everyMs = 5000 + 100 * status.nodes.length; // It asks each of them.
  feeds.unavailable.everyMs = 1000 + status.ranges / 10;
  const upgrading = status.nodes.some(n => n.state !== 'removed' && n.version !== status.version);
  $('cluster').textContent = `cluster ${status.cluster}, version ${status.version}${upgrading ? ' (an upgrade is unfinished)' : ''}, ${status.planner ? 'planned by ' + nodeName(status.planner) : 'no planner within reach'}`;
  showFigures(status, isOld(feeds.timeline) ? null : feeds.timeline.data?.at(-1));
  showProgress(status);
  showShares(status);
  showNodes(status);
}

function showUnavailable(list) {
  const status = feeds.status.data, system = status?.system_range;
  const row = (r, keys) => ['r' + r.id, keys, el('span.bad-text', r.unconfirmed ? 'unknown: out of this node\'s reach' : r.unavailable), replicaList(r)];
  const rows = (list ?? []).map(r => row(r, el('code', spanText(r))));
  if (system?.unavailable) rows.unshift(row(system, 'The system range, which holds no keys of yours'));
  $('outage').hidden = !rows.length;
  $('outage-count').textContent = plural(Math.max(rows.length, status?.unavailable ?? 0), 'unavailable range');
  $('unavailable').replaceChildren(table(['Range', 'Keys', 'Why', 'Replicas.wide'], rows),
    list?.length === shownUnavailable ? el('p.muted', `These are the first ${shownUnavailable}: drover ranges --unavailable lists all.`) : '');
}

// The stretch of moves under way. The timeline says where it began, if that was
// within its quarter of an hour; from then on the page remembers.
let stretch = null;
let busy = [];

function showProgress({moves, even, uneven, planner}) {
  const left = moves.running + moves.remaining;
  if (even) {
    stretch = null;
  } else if (left && planner && !stretch && feeds.timeline.heard) {
    const latest = feeds.timeline.data?.at(-1), last = busy.at(-1);
    const recent = last && Date.parse(latest.time) / 1000 - last.to < gapSeconds ? last : null;
    stretch = {since: recent ? recent.from * 1000 : Date.now(), doneBefore: moves.done - (recent?.done ?? 0)};
  }
  const moving = left && stretch && planner, done = moving ? Math.max(0, moves.done - stretch.doneBefore) : 0;
  const percent = part => `${Math.round(100 * part)}%`;
  const shares = moves.replicas_moved ? `. ${percent(moves.replicas_moved)} of the replicas and ${percent(moves.requests_moved)} of the requests have moved` : '';
  $('progress').hidden = !moving;
  $('progress').firstChild.style.width = `${moving ? 100 * done / (done + left) : 0}%`;
  $('progress-text').textContent = even ? 'even' : moving ? `${plural(done, 'replica')} moved since ${clock(stretch.since)}, ${count(left)} to go${shares}` : uneven;
  $('time-left').textContent = moves.paused ? 'Paused; drover moves resume goes on'
    : moves.seconds_left ? `About ${duration(moves.seconds_left)} left, at ${precise.format(moves.per_s)} moves a second` : '';
}

// A second without requests has no latency, rather than a perfect one.
const latency = field => s => s[field] || null;
const failures = kind => s => s.failures?.[kind] ?? 0;
const charts = [
  {id: 'rates', lines: {writes: s => s.writes_per_s, reads: s => s.reads_per_s}},
  {id: 'failures', tints: ['bad', 'warn', 'moving', 'main', 'muted'], lines: {
    'unavailable': failures('unavailable'), 'overloaded': failures('overloaded'), 'disk full': failures('disk_full'),
    'unknown': failures('unknown'), 'Redis errors': failures('redis'),
  }},
  {id: 'writes', unit: 'ms', lines: {p99: latency('write_p99_ms'), p50: latency('write_p50_ms')}},
  {id: 'reads', unit: 'ms', lines: {p99: latency('read_p99_ms'), p50: latency('read_p50_ms')}},
].map(({id, unit, tints, lines}) => ({lines, plot: timeChart($(id), {names: Object.keys(lines), unit, tints, height: 140, spans: () => busy})}));

function showTimeline(samples) {
  const points = [];
  busy = [];
  for (const s of samples ?? []) {
    const t = Date.parse(s.time) / 1000, before = points.at(-1)?.t;
    if (t - before > 3) points.push({t: before + 1}); // There was no planner: leave a gap.
    points.push({...s, t});
    if (s.moves_running || s.moves_done) {
      if (!(t - busy.at(-1)?.to < gapSeconds)) busy.push({name: 'moves', from: t - 1, done: 0});
      busy.at(-1).to = t;
      busy.at(-1).done += s.moves_done;
    }
  }
  const shown = points.filter(p => p.t >= points.at(-1).t - 60 * $('minutes').value);
  for (const {lines, plot} of charts) {
    plot.setData([shown.map(p => p.t), ...Object.values(lines).map(of => shown.map(p => p.time ? of(p) : null))]);
  }
  const only = points.at(-1)?.node;
  for (const scope of document.querySelectorAll('.scope')) {
    scope.className = only ? 'warn-text scope' : 'muted scope';
    scope.textContent = only ? `at ${nodeName(only)} alone, since there is no planner within reach` : 'at the nodes';
  }
  if (feeds.status.data) showFigures(feeds.status.data, points.at(-1));
}

function showMoves(m) {
  $('move-counts').textContent = `${count(m.running)} running` + (m.stale ? '' : `; ${count(m.done)} done and ${count(m.abandoned)} abandoned in all`);
  const rows = m.moves.slice(0, shownMoves).map(move => [
    'r' + move.range, `${nodeName(move.from)} → ${nodeName(move.to)}`, move.step, m.stale ? '–' : duration(move.seconds),
    move.stuck ? el('span.warn-text', 'Stuck: ' + move.stuck) : move.reason,
  ]);
  $('moves').replaceChildren(
    ...m.blocked.map(why => el('p.warn-text', 'Blocked: ' + why)),
    ...(m.pace ?? []).map(({nodes, reason}) => el('p.muted', `Limited at ${nodes.length > 8 ? count(nodes.length) + ' nodes' : nodes.map(nodeName).join(', ')} by ${reason}.`)),
    rows.length ? table(['Range', 'Move', 'Step', 'Age.number', 'Why.wide'], rows) : el('p.muted', 'Nothing is moving.'),
    m.moves.length > shownMoves ? el('p.muted', `And ${count(m.moves.length - shownMoves)} more: drover moves lists them.`) : '');
}

const linked = new URLSearchParams(location.search);
if (linked.has('key')) lookUp($('key').value = linked.get('key'));
if (['1', '15'].includes(linked.get('minutes'))) $('minutes').value = linked.get('minutes');
$('minutes').onchange = () => showTimeline(feeds.timeline.data);
Object.values(feeds).forEach(poll);
setInterval(showAge, 1000);
