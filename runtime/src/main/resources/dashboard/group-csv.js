// A key filter cannot tell NULL from empty text, and a URL cannot hold a long key, so the page drops the other groups' records itself.

const RECORD = /(?:"[^"]*"|[^"\n])+\n?/g;
const FIELD = /(?:^|,)((?:"[^"]*")+|[^,\r\n]*)/g;

/** An empty field is NULL, and `""` is empty text. */
const parseFields = (record) =>
  [...record.matchAll(FIELD)].map(([, field]) => (field === "" ? null : field.startsWith('"') ? field.slice(1, -1).replaceAll('""', '"') : field));

/** The gateway writes control characters as `\xNN`, and puts an apostrophe before text that a spreadsheet would run. */
const decodeText = (text) => text?.replace(/^'/, "").replace(/\\x([0-9a-f]{2})/g, (_, code) => String.fromCharCode(parseInt(code, 16)));

/** Keeps the header, the records of unavailable windows, and those that have the values of `key`. */
export function selectGroupRecords(csv, key) {
  const [header, ...records] = csv.match(RECORD) ?? [""];
  const names = parseFields(header).map(decodeText);
  const keyEntries = Object.entries(key).map(([name, value]) => [names.indexOf(name), value]);
  // If a query has a column of this name, that comes first, and this one has a prefix.
  const statusIndex = names.findLastIndex((name) => /^_*status$/.test(name));
  const hasValue = (field, value) => (value ? decodeText(field) === value : field === value);
  return header + records.filter((record) => {
    const fields = parseFields(record);
    const isUnavailableWindow = fields[statusIndex] === "unavailable" && keyEntries.every(([index]) => fields[index] === null);
    return isUnavailableWindow || keyEntries.every(([index, value]) => hasValue(fields[index], value));
  }).join("");
}
