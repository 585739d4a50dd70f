//! Reads robot IDs from JSON: an array of IDs, qlease's own output, or an array of objects as a table.

use std::collections::BTreeMap;

use qlease_core::RobotId;
use serde_json::Value;

use super::id_rows::{Column, IdList, Row, RowContent};
use super::id_table::find_column;

/// The fields of a robot in qlease's own output, of which the first three are always present.
const ROBOT_FIELDS: [&str; 12] = [
    "id",
    "status",
    "version",
    "site",
    "zones",
    "labels",
    "key_hash",
    "mode",
    "cell",
    "until",
    "zones_until",
    "proxied",
];
/// The same for an entry in the report of a change.
const ENTRY_FIELDS: [&str; 6] = ["id", "action", "result", "version", "error", "cell"];

/// Longest path of a field in bytes. Each cell repeats its path.
const PATH_SIZE_MAX: usize = 200;

/// The items of a JSON document.
pub(super) struct JsonArray {
    /// The field that holds the array, which like a title may say anything.
    name: Option<String>,
    items: Vec<Value>,
    /// The object around the array without it, unless qlease wrote that object.
    other_fields: Option<Value>,
}

/// Reads an array, an object with one array of objects, or several values, as in JSON Lines.
pub(super) fn read_json(text: &str) -> Option<JsonArray> {
    if !text.trim_start().starts_with(['[', '{']) {
        return None;
    }
    let values = serde_json::Deserializer::from_str(text).into_iter();
    let mut values: Vec<Value> = values.collect::<Result<_, _>>().ok()?;
    let mut other_fields = None;
    let (name, items) = match &mut values[..] {
        [Value::Array(items)] => (None, std::mem::take(items)),
        [Value::Object(fields)] => {
            let is_report = fields.contains_key("applied_count");
            let mut tables = fields.iter_mut().filter_map(|(name, value)| {
                let items = value.as_array_mut()?;
                (items.first()?.is_object()
                    && name.len() <= PATH_SIZE_MAX
                    && (!is_report || name == "entries"))
                    .then_some((name, items))
            });
            match (tables.next(), tables.next()) {
                (Some((name, items)), None) => {
                    let (name, items) = (name.clone(), std::mem::take(items));
                    fields.retain(|key, _| *key != name && key != "next_cursor");
                    if !is_report && !fields.is_empty() {
                        other_fields = Some(Value::Object(std::mem::take(fields)));
                    }
                    (Some(name), items)
                }
                _ => (None, values),
            }
        }
        _ => (None, values),
    };
    Some(JsonArray {
        name,
        items,
        other_fields,
    })
}

impl JsonArray {
    /// Returns `None` if the items have no field `column`.
    pub(super) fn read_rows(&self, column: Option<&str>) -> Option<IdList> {
        let field = match column {
            Some(column) => {
                let columns = self.list_columns();
                let index = find_column(columns.iter().map(|(name, _)| name.as_str()), column)?;
                Some(columns[index].0.clone())
            }
            None => None,
        };
        let is_own_name = matches!(self.name.as_deref(), None | Some("robots" | "entries"));
        let read_item = |item: &Value| match (&field, item) {
            (Some(field), _) => {
                let cell = flatten_item(item).remove(field).unwrap_or_default();
                RowContent::from_cell(&cell, false)
            }
            (None, Value::Object(_)) if is_own_name && is_own_item(item) => {
                RowContent::from_cell(&format_cell(&item["id"]), true)
            }
            (None, Value::String(_) | Value::Number(_)) => {
                RowContent::from_cell(&format_cell(item), false)
            }
            (None, _) => RowContent::Text,
        };
        let rows = (1..).zip(&self.items).map(|(number, item)| {
            let name = self.name.iter().map(|name| format!("{name}: "));
            let text = name.chain([format_cell(item)]).collect();
            Row::new(number, text, read_item(item))
        });
        // Like a title, the other fields may say anything, or name the robot that is meant.
        let title = self.other_fields.as_ref().map(|fields| {
            let content = match field {
                Some(_) => RowContent::Words(Vec::new()),
                None => RowContent::Text,
            };
            Row {
                dropped_words: list_string_ids(fields),
                ..Row::new(1, fields.to_string(), content)
            }
        });
        Some(IdList {
            rows: title.into_iter().chain(rows).collect(),
            titles: Vec::from_iter(self.name.clone().filter(|_| field.is_some())),
            has_column: field.is_some(),
        })
    }

    pub(super) fn list_columns(&self) -> Vec<Column> {
        let mut columns = BTreeMap::<_, Vec<_>>::new();
        for (name, cell) in self.items.iter().flat_map(flatten_item) {
            columns.entry(name).or_default().push(cell);
        }
        Vec::from_iter(columns)
    }
}

/// Lists the strings in `value` that are valid IDs. The parser limits the depth of `value`.
fn list_string_ids(value: &Value) -> Vec<RobotId> {
    match value {
        Value::String(text) => Vec::from_iter(RobotId::new(text).ok()),
        Value::Array(items) => items.iter().flat_map(list_string_ids).collect(),
        Value::Object(fields) => fields.values().flat_map(list_string_ids).collect(),
        _ => Vec::new(),
    }
}

fn is_own_item(item: &Value) -> bool {
    let names = || {
        item.as_object()
            .into_iter()
            .flat_map(|fields| fields.keys())
    };
    [&ROBOT_FIELDS[..], &ENTRY_FIELDS].iter().any(|own_names| {
        own_names[..3].iter().all(|name| item.get(name).is_some())
            && names().all(|name| own_names.contains(&name.as_str()))
    })
}

/// Returns the strings and numbers of `item` by their path, such as `site.name`.
fn flatten_item(item: &Value) -> BTreeMap<String, String> {
    let mut cells = BTreeMap::new();
    let mut objects = vec![(String::new(), item)];
    while let Some((prefix, object)) = objects.pop() {
        for (name, value) in object.as_object().into_iter().flatten() {
            let path = format!("{prefix}{name}");
            match value {
                _ if path.len() > PATH_SIZE_MAX => {}
                Value::Object(_) => objects.push((path + ".", value)),
                Value::String(_) | Value::Number(_) => _ = cells.insert(path, format_cell(value)),
                _ => {}
            }
        }
    }
    cells
}

fn format_cell(value: &Value) -> String {
    value
        .as_str()
        .map_or_else(|| value.to_string(), String::from)
}
