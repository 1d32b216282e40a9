// A key filter cannot tell NULL from empty text, and a URL cannot hold a long key, so the page drops the other groups' records itself.

const RECORD = /(?:"[^"]*"|[^"\n])+\n?/g;
const FIELD = /(?:^|,)((?:"[^"]*")+|[^,\r\n]*)/g;

/** An empty field is NULL, and `""` is empty text. */
const parseFields = (record) =>
  [...record.matchAll(FIELD)].map(([, field]) => (field === "" ? null : field.startsWith('"') ? field.slice(1, -1).replaceAll('""', '"') : field));

/** The gateway writes control characters as `\xNN`, and puts an apostrophe before text that a spreadsheet would run. */
const normalizeText = (text) => text?.replace(/^'+|\\x[0-9a-f]{2}|\p{Cc}/giu, "");

/** Keeps the header, the records of unavailable windows, and those that have the values of `key`. */
export function selectGroupRecords(csv, key) {
  const [header, ...records] = csv.match(RECORD) ?? [""];
  const names = parseFields(header).map(normalizeText);
  const keyEntries = Object.entries(key).map(([name, value]) => [names.indexOf(normalizeText(name)), value]);
  const hasValue = (field, value) => (value ? normalizeText(field) === normalizeText(value) : field === value);
  return header + records.filter((record) => {
    const fields = parseFields(record);
    const isUnavailableWindow = fields.includes("unavailable") && keyEntries.every(([index]) => fields[index] === null);
    return isUnavailableWindow || keyEntries.every(([index, value]) => hasValue(fields[index], value));
  }).join("");
}
