// The heat map of the key space, and looking up a key.
'use strict';

// quoted also spells out what would not show, or would turn the text around it back to front.
const spelled = text => text.split('').map(c => '\\u' + c.charCodeAt(0).toString(16).padStart(4, '0')).join('');
const quoted = key => JSON.stringify(key).replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, spelled);
const keyText = key => quoted(key.length > 40 ? key.slice(0, 40) + '…' : key);
const spanText = ({start, end}) => `${start ? keyText(start) : 'the first key'} to ${end ? keyText(end) : 'the last'}`;

// keyQuery undoes the API's spelling of a byte that is not UTF-8, a lone surrogate.
const keyQuery = key => [...key].map(c => /^[\udc80-\udcff]$/.test(c) ? '%' + (c.charCodeAt(0) & 0xff).toString(16) : encodeURIComponent(c.toWellFormed())).join('');

let bands = [];
// Each strip has a name, a band's intensity, the text for its peak band, and a colour. A strip
// without that text marks bands rather than grading them.
const strips = [
  ['Writes', b => b.writes_per_s / b.ranges, b => `${brief(b.writes_per_s)}/s`, 'heat'],
  ['Reads', b => b.reads_per_s / b.ranges, b => `${brief(b.reads_per_s)}/s`, 'heat'],
  ['Data', b => b.bytes / b.ranges, b => bytes(b.bytes), 'second'],
  ['Moving', b => b.moving, b => count(b.moving), 'moving'],
  ['Unavailable', b => b.unavailable ? 1 : 0, null, 'bad'],
].map(([name, of, show, tint]) => {
  const canvas = el('canvas'), scale = el('span');
  const bandAt = event => bands[Math.floor(event.offsetX / canvas.clientWidth * bands.length)];
  canvas.onmousemove = event => describeBand(bandAt(event));
  canvas.onmouseleave = () => describeBand();
  canvas.onclick = event => bandAt(event) && lookUp(bandAt(event).start);
  $('heat').append(el('span', name), canvas, scale);
  return {of, show, tint, canvas, scale};
});

function describeBand(b) {
  $('band').textContent = b
    ? `${spanText(b)}: ${plural(b.ranges, 'range')}, ${bytes(b.bytes)}, ${count(b.writes_per_s)} writes/s, ${count(b.reads_per_s)} reads/s` +
      (b.unavailable ? `, ${count(b.unavailable)} unavailable` : '')
    : 'first key to last';
}

function showHeat(fresh) {
  bands = fresh ?? [];
  for (const {of, show, tint, canvas, scale} of strips) {
    const values = bands.map(of), top = Math.max(...values, 0), peak = bands[values.indexOf(top)];
    // Strongest is at least thrice the mean, or an even load would look hot all over.
    const strongest = show ? Math.max(top, 3 * sum(values, v => v) / values.length) : top;
    const ctx = Object.assign(canvas, {width: bands.length || 1, height: 1}).getContext('2d');
    ctx.fillStyle = color(tint);
    values.forEach((value, i) => {
      ctx.globalAlpha = value > 0 ? Math.min(1, 0.08 + 0.92 * value / strongest) : 0; // A hair over 1 would be ignored.
      ctx.fillRect(i, 0, 1, 1);
    });
    scale.textContent = !top ? '–' : show ? `peak ${show(peak)} in ${plural(peak.ranges, 'range')}` : plural(sum(bands, b => b.unavailable), 'range');
  }
}

function showTop({keys, credentials, unheard}) {
  const show = (id, headings, rows, none) => $(id).replaceChildren(rows.length ? table(['Requests/s.number', ...headings], rows) : el('p.muted', none));
  const whole = key => Object.assign(el('code', keyText(key)), {title: quoted(key)});
  show('top-keys', ['Range', 'Leader', 'Key.wide'], keys.map(k => [count(k.requests_per_s), 'r' + k.range, nodeName(k.leader), whole(k.key)]), 'No key stands out.');
  show('top-credentials', ['Credential.wide'], credentials.map(c => [count(c.requests_per_s), c.name]), 'No client is sending requests.');
  $('top-unheard').textContent = unheard ? `without ${plural(unheard.length, 'node')} that did not answer` : '';
}

function eventTable(events) {
  const subject = e => e.to ? `r${e.range} ${e.from ? nodeName(e.from) : ''} → ${nodeName(e.to)}` : e.range ? `r${e.range}` : nodeName(e.node);
  if (!events?.length) return el('p.muted', 'Nothing has happened lately.');
  return table(['Time', 'Event', 'About', 'Why.wide'], events.toReversed().map(e => [clock(e.time), e.kind.replace('-', ' '), subject(e), e.reason]));
}

function replicaList(r) {
  const replica = rep => {
    const note = rep.missing ?? (rep.node === r.leader ? 'leader' : rep.role === 'voter' ? '' : rep.role);
    const text = nodeName(rep.node) + (note ? ` (${note})` : '');
    return rep.missing ? el('span.warn-text', text) : text;
  };
  return el('span', ...r.replicas.flatMap((rep, i) => i ? [', ', replica(rep)] : [replica(rep)]));
}

let lookups = 0;
async function lookUp(key) {
  const turn = ++lookups;
  let shown;
  try {
    const [r] = await get('ranges?key=' + keyQuery(key)) ?? [];
    if (!r) throw new Error('no range has been reported for this key yet');
    shown = [
      el('p', el('code', keyText(key)), ' is in ', el('b', 'r' + r.id), `, from ${spanText(r)}, on `, replicaList(r), '. ',
        r.unavailable ? el('span.bad-text', r.unconfirmed ? 'It is out of this node\'s reach. ' : `It is unavailable: ${r.unavailable}. `) : '',
        el('span.muted', r.bytes ? `${bytes(r.bytes)}, ${count(r.writes_per_s)} writes/s, ${count(r.reads_per_s)} reads/s.` : '')),
      await get(`events?range=${r.id}&limit=5`).then(eventTable, error => el('p.muted', `No history: ${error.message}`)),
    ];
  } catch (error) {
    shown = [el('p.warn-text', `Cannot look that up: ${error.message}`)];
  }
  if (turn === lookups) Object.assign($('found'), {hidden: false}).replaceChildren(...shown);
}

$('lookup').onsubmit = event => {
  event.preventDefault();
  lookUp($('key').value);
};
$('key').oninput = () => $('found').hidden ||= !$('key').value;
describeBand();
