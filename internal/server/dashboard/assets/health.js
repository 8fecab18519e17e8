// Is anything wrong, and how even is the cluster?
'use strict';

const nodeName = id => id ? 'n' + id : '–';
const isMember = n => n.state !== 'removed' && !(n.state === 'dead' && n.replicas === 0);
const isDown = n => n.state === 'suspect' || n.state === 'dead';
const recentlyDamaged = n => n.damage && Date.now() - Date.parse(n.damage.at) < 24 * 3600e3;
const toneOf = n => isDown(n) ? 'bad' : n.missing || n.abstains || n.slow || n.full || n.waiting || n.damage?.warning || recentlyDamaged(n) ? 'warn' : n.state === 'live' ? '' : 'leaving';

// troubles lists what is wrong, worst first, as a headline and what to know.
function troubles(status, blocked) {
  const list = [], members = status.nodes.filter(isMember);
  const add = (when, tone, headline, detail) => when && list.push({tone, headline, detail});
  const addNodes = (test, what, detail) => {
    const nodes = members.filter(test), names = nodes.slice(0, 8).map(n => nodeName(n.id)).join(', ');
    add(nodes.length, 'warn', `${plural(nodes.length, 'node')} ${what}`, `${names}${nodes.length > 8 ? ' and more' : ''}: ${detail}`);
  };
  // These come first, since they may be why ranges are unavailable. A store that has been set aside is no member.
  for (const n of status.nodes.filter(n => n.damage?.warning)) {
    add(true, status.unavailable || n.damage.warning.includes('MAY BE LOST') ? 'bad' : 'warn', `${nodeName(n.id)} has a warning`, n.damage.warning);
  }
  add(status.unavailable, 'bad', `${plural(status.unavailable, 'range')} unavailable${status.planner ? '' : ', as far as this node can see'}`,
    `${status.planner ? '' : 'if it is only cut off, they may serve, so look at another node first; then '}start any missing node with its directory; if the disks are gone for good, see "drover recover --help"`);
  add(status.restore_in_doubt, 'warn', 'A restore may be unfinished', 'a recovery could not tell; if "drover restore" had succeeded, run "drover restore --dismiss", and otherwise restore into a new cluster');
  add(status.restoring && !status.restore_in_doubt, 'warn', 'A restore is unfinished', status.restore_ending ? 'it loads no more, and some ranges may serve clients; if "drover restore" has stopped, end it with --dismiss' : 'clients are refused; if "drover restore" has stopped, run it again, or give it up with --dismiss');
  add(!status.planner, 'warn', 'No planner', 'nothing is repaired or moved, and sizes are unknown, until most of the system range\'s nodes are back, unless it is only this node that is cut off');
  add(status.planner && status.stale, 'warn', 'These figures may be old or partial', status.stale);
  addNodes(n => n.state === 'dead', 'dead', 'replicas are replaced wherever a range has a majority');
  addNodes(n => n.state === 'suspect', 'suspect', 'after dead-after, replicas are replaced wherever a range has a majority');
  add(status.under_replicated, 'warn', `${plural(status.under_replicated, 'range')} short of replicas`, 'fewer than three voters keep up');
  add(status.crowded, 'warn', `${plural(status.crowded, 'range')} crowded into too few zones`, 'the loss of a zone may take them down, so let "drover wait" return before you stop one');
  for (const warning of status.warnings ?? []) add(true, 'warn', 'The cluster has a warning', warning);
  // Nodes that are down and unreachable have been named above.
  const lacksVoters = n => n.missing && !(isDown(n) && n.missing_reason === 'unreachable');
  for (const reason of new Set(members.filter(lacksVoters).map(n => n.missing_reason))) {
    addNodes(n => lacksVoters(n) && n.missing_reason === reason, 'with voters missing', reason);
  }
  add(status.waiting, 'warn', `${plural(status.waiting, 'replica')} waiting for a copy`, 'their data was damaged, and is being fetched from the other replicas');
  addNodes(recentlyDamaged, 'found damage in the last day', 'if it happens again, drain the node and replace its disk');
  addNodes(n => n.abstains, 'not leading', 'followers lately did not acknowledge entries from there');
  addNodes(n => n.full, 'nearly full', 'add nodes or disk');
  addNodes(n => n.slow, 'slow', 'peers get answers much later than from the others, so fewer ranges are led there, or none');
  add(status.moves.stuck, 'warn', `${plural(status.moves.stuck, 'move')} stuck`, 'the reasons are under Moves');
  add(blocked.length && !status.moves.paused && !status.unavailable, 'warn', 'Some moves cannot begin', blocked[0]);
  return list;
}

function showVerdict(list, calm) {
  const [worst, ...others] = list;
  $('verdict').classList.remove('good', 'warn', 'bad');
  $('verdict').classList.add(worst?.tone ?? 'good');
  $('headline').textContent = worst?.headline ?? 'All is well';
  document.title = `${$('headline').textContent} · Drover`;
  const lines = worst ? [worst.detail, ...others.map(t => `${t.headline} (${t.detail})`)] : [calm];
  $('troubles').replaceChildren(...lines.map(line => el('li', line.replace(/^[a-z](?!\d)/, first => first.toUpperCase()))));
}

function showFigures(status, latest) {
  const members = status.nodes.filter(isMember), up = members.filter(n => !isDown(n));
  if (latest?.node) latest = null; // One node's latency is not the cluster's.
  const figures = {
    'Nodes': up.length === members.length ? count(up.length) : `${up.length} of ${members.length}`,
    'Ranges': count(status.ranges),
    'Stored': status.planner ? bytes(sum(members, n => n.bytes)) : '–',
    'Writes/s': brief(sum(up, n => n.writes_per_s)),
    'Reads/s': brief(sum(up, n => n.reads_per_s)),
    'Write p99': millis(latest?.write_p99_ms),
    'Read p99': millis(latest?.read_p99_ms),
  };
  $('figures').replaceChildren(...Object.entries(figures).map(([name, value]) => el('div', el('dt', name), el('dd', value))));
}

const shares = [
  ['Replicas', n => n.replicas, count],
  ['Leaders', n => n.leaders, count],
  ['Data', n => n.bytes, bytes],
  ['Requests/s', n => n.writes_per_s + n.reads_per_s, brief],
].map(([name, of, show]) => {
  const [spread, bars, names] = [el('span.muted'), el('div.bars'), el('div.names')];
  $('shares').append(el('div', el('h3', name, spread), bars, names));
  return {of, show, spread, bars, names};
});

// showShares draws a bar for each node, and a dashed line at an even share. Bars
// are kept between calls, so that they glide.
function showShares(status) {
  const members = status.nodes.filter(isMember), few = members.length <= 12;
  const staying = members.filter(n => n.state === 'live' || n.state === 'suspect').length || 1;
  $('shares').style.setProperty('--gap', few ? '6px' : members.length <= 100 ? '1px' : '0px');
  for (const {of, show, spread, bars, names} of shares) {
    const values = members.map(of), top = Math.max(...values, 1);
    const [least, most] = [Math.min(...values), Math.max(...values)].map(show);
    spread.textContent = !status.planner && !values.some(Boolean) ? 'unknown' : least === most ? `${most} each` : `${least} to ${most}`;
    while (bars.children.length < members.length) bars.append(el('i'));
    while (bars.children.length > members.length) bars.lastChild.remove();
    members.forEach((n, i) => {
      const bar = Object.assign(bars.children[i], {className: toneOf(n), title: `${nodeName(n.id)}: ${show(values[i])}, ${n.state}`});
      bar.style.height = `${100 * values[i] / top}%`;
    });
    bars.style.setProperty('--mean', `${Math.min(100, 100 * sum(values, v => v) / staying / top)}%`);
    names.classList.toggle('all', few);
    names.replaceChildren(...(few ? members : [members[0], members.at(-1)]).map(n => el('span', nodeName(n.id))));
  }
}

function showNodes(status) {
  const urgency = n => ['bad', 'warn', 'leaving', ''].indexOf(toneOf(n)) + (isMember(n) ? 0 : 9);
  const state = n => el(`span.${isMember(n) ? toneOf(n) : ''}-text`, [n.state, n.missing && `${count(n.missing)} missing (${n.missing_reason})`, n.abstains && 'abstains', n.slow && `slow (weight ${n.weight ?? 0})`, n.full && 'nearly full',
    n.damage?.what, n.waiting && `${count(n.waiting)} waiting for a copy`].filter(Boolean).join(', '));
  const numbers = ['Replicas', 'Leaders', 'Data', 'Disk free', 'Cores in use', 'Writes/s', 'Reads/s', 'Write p99', 'Read p99'];
  const rows = status.nodes.toSorted((a, b) => urgency(a) - urgency(b)).map(n => [
    nodeName(n.id), n.addr, n.zone || '–', n.version, state(n), count(n.replicas), count(n.leaders), status.planner && (n.bytes || !isDown(n)) ? bytes(n.bytes) : '–',
    // What a silent node last said of itself is no longer news.
    ...[bytes(n.disk_free), n.cpu.toFixed(2), count(n.writes_per_s), count(n.reads_per_s), millis(n.write_p99_ms), millis(n.read_p99_ms)]
      .map(text => isDown(n) || !n.disk_total ? '–' : text),
  ]);
  $('nodes').replaceChildren(table(['Node', 'Address', 'Zone', 'Version', 'State', ...numbers.map(name => name + '.number')], rows));
}
