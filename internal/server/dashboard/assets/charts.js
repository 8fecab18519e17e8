// What the live page and a run's page share: elements, numbers and time charts.
'use strict';

const $ = id => document.getElementById(id);
const color = name => getComputedStyle(document.documentElement).getPropertyValue('--' + name).trim();

// el('td.wide', 'text') makes an element. Strings become text, never markup.
function el(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const node = document.createElement(tag);
  if (classes.length) node.className = classes.join(' ');
  node.append(...children);
  return node;
}

// Each heading is a name with an optional class for its column, as in 'Data.number'.
function table(headings, rows) {
  const columns = headings.map(heading => heading.split('.'));
  const cell = (tag, content, i) => el([tag, ...columns[i].slice(1)].join('.'), content);
  return el('table',
    el('tr', ...columns.map(([name], i) => cell('th', name, i))),
    ...rows.map(row => el('tr', ...row.map((content, i) => cell('td', content, i)))));
}

const whole = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const precise = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});
const clockFormat = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});

const count = n => whole.format(n);
const brief = n => n < 10000 ? count(n) : compact.format(n);
const millis = ms => ms ? precise.format(ms) + ' ms' : '–';
const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;
const clock = time => clockFormat.format(new Date(time));
const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);

function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${precise.format(n / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

function duration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 90) return `${Math.round(seconds)} s`;
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

// timeChart plots named lines from zero up, and shades each of spans().
function timeChart(parent, {names, unit, height, elapsed, spans, tints = ['main', 'second', 'bad']}) {
  const show = unit === 'ms' ? millis : brief;
  const stroke = i => () => names.length <= tints.length ? color(tints[i]) : `hsl(${215 + i * 137.5} 50% 55%)`;
  const axis = {stroke: () => color('muted'), font: '11px Inter, system-ui, sans-serif', ticks: {show: false}};
  const when = t => elapsed ? `${t} s` : clock(t * 1000);
  // Without a cursor, the legend gives the last value.
  const legend = format => (u, value, series, at) => {
    value = at == null ? (elapsed ? null : u.data[series]?.at(-1)) : value;
    return value == null ? '' : format(value);
  };
  const chart = new uPlot({
    width: parent.clientWidth, height, padding: [8, 24, 0, 0],
    cursor: {y: false, sync: {key: 'time'}, drag: {x: !!elapsed}},
    legend: {show: names.length <= 16, markers: {width: 0, fill: (u, i) => stroke(i - 1)()}},
    scales: {x: {time: !elapsed}, y: {range: (u, low, high) => [0, (high || 1) * 1.15]}},
    axes: [
      {...axis, size: 24, space: 84, grid: {show: false}, values: (u, ticks) => ticks.map(when)},
      {...axis, size: 54, space: 30, grid: {stroke: () => color('line'), width: 1},
        values: (u, ticks) => ticks.map(v => v && unit ? millis(v) : compact.format(v))},
    ],
    series: [
      {label: ' ', value: legend(when)},
      ...names.map((label, i) => ({label, stroke: stroke(i), width: 1.5, points: {show: false}, value: legend(show)})),
    ],
    hooks: {drawClear: [u => shade(u, spans())]},
  }, [[], ...names.map(() => [])], parent);
  new ResizeObserver(() => chart.setSize({width: parent.clientWidth, height})).observe(parent);
  return chart;
}

function shade(u, spans) {
  const {ctx, bbox} = u;
  const x = t => Math.min(Math.max(u.valToPos(t, 'x', true), bbox.left), bbox.left + bbox.width);
  ctx.save();
  ctx.fillStyle = color('moving');
  ctx.font = `${11 * devicePixelRatio}px Inter, system-ui, sans-serif`;
  ctx.textAlign = 'left';
  ctx.textBaseline = 'top';
  for (const {from, to, name} of spans) {
    const width = x(to) - x(from), margin = 4 * devicePixelRatio;
    ctx.globalAlpha = 0.11;
    ctx.fillRect(x(from), bbox.top, width, bbox.height);
    ctx.globalAlpha = 1;
    if (ctx.measureText(name).width + margin < width) ctx.fillText(name, x(from) + margin, bbox.top + margin);
  }
  ctx.restore();
}
