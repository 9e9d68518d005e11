//! The OpenAPI description, made from the same routes and descriptors as the translation.

use std::sync::LazyLock;

use http::StatusCode;
use meridian_api::BATCH_OPERATIONS_MAX;
use serde_json::{Map, Value, json};

use crate::answer::Class;
use crate::read::READ_AT_FORMS;
use crate::routes::{ROUTES, Reply, Route};
use crate::schema::{Field, Kind, Message};
use crate::{JSON, JSON_LINES, TIMEOUT_HEADER};

const INTRODUCTION: &str = "Any node serves every call. Amounts are whole minor units, and timestamps \
    are nanoseconds since 1970. Integers of 64 bits are strings. A write gets a 2xx only if it is \
    confirmed. Every request is safe to send again, unchanged. If it gets no answer with a `status`, \
    its outcome is unknown.";
const LINES: &str = "A line for each row, as in the lists of the part named here. \
    The answer is complete only if its last line has `end`.";

pub static OPENAPI: LazyLock<String> = LazyLock::new(|| {
    let (mut schemas, mut paths) = (Schemas::default(), json!({}));
    for route in ROUTES.iter() {
        paths[route.path][route.verb.to_ascii_lowercase()] = schemas.operation(route);
    }
    schemas.add_answers();
    let description = json!({
        "openapi": "3.0.3",
        "info": { "title": "Meridian", "version": env!("CARGO_PKG_VERSION"), "description": INTRODUCTION },
        "servers": [{ "url": "/" }],
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "schemas": schemas.0,
        },
    });
    format!("{description:#}\n")
});

/// A message has a schema for each way that it travels, since an answer leaves out fewer fields.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    In,
    Out,
}

#[derive(Default)]
struct Schemas(Map<String, Value>);

fn reference(name: &str) -> Value {
    json!({ "$ref": format!("#/components/schemas/{name}") })
}

fn content(schema: Value) -> Value {
    json!({ JSON: { "schema": schema } })
}

fn described(mut schema: Value, text: &str) -> Value {
    if !text.is_empty() {
        if schema.get("$ref").is_some() {
            schema = json!({ "allOf": [schema] });
        }
        let own = schema["description"].as_str().unwrap_or_default();
        schema["description"] = format!("{text} {own}").trim_end().into();
    }
    schema
}

fn object(properties: Map<String, Value>, required: Vec<&str>) -> Value {
    let mut schema = json!({ "type": "object", "properties": properties });
    if !required.is_empty() {
        schema["required"] = required.into();
    }
    schema
}

fn status_among(classes: &[Class]) -> Value {
    json!({ "type": "string", "enum": Vec::from_iter(classes.iter().map(|it| it.describe().0)) })
}

impl Schemas {
    fn operation(&mut self, route: &Route) -> Value {
        let call = route.call.rsplit('/').next().unwrap_or_default();
        let name = match route.reply {
            Reply::Batch => "Batch".into(),
            _ if route.path.ends_with("/read") => format!("Many{call}"),
            _ => call.to_owned(),
        };
        let mut parameters = vec![json!({
            "name": TIMEOUT_HEADER,
            "in": "header",
            "description": "A transfer, operation or short read is not started after so many milliseconds.",
            "schema": { "type": "integer", "minimum": 1, "maximum": u32::MAX },
        })];
        let mut operation = json!({ "operationId": name, "summary": route.summary });
        if route.has_body() {
            let mut schema = self.message(&route.method.request, Way::In);
            if route.reply == Reply::Batch {
                schema =
                    json!({ "type": "array", "items": schema, "maxItems": BATCH_OPERATIONS_MAX });
            }
            operation["requestBody"] = json!({ "required": true, "content": content(schema) });
        } else {
            parameters.extend(route.parameters().iter().map(|it| {
                json!({
                    "name": it.name,
                    "in": if route.has_in_path(it) { "path" } else { "query" },
                    "required": it.field.is_required && it.outer.is_empty(),
                    "schema": self.field(it.field, Way::In),
                })
            }));
        }
        (operation["parameters"], operation["responses"]) =
            (parameters.into(), self.responses(route));
        described(operation, &route.method.comment)
    }

    fn responses(&mut self, route: &Route) -> Value {
        let is_write = matches!(route.reply, Reply::Write | Reply::Batch);
        let usual = Class::ALL.map(|class| (class, class.describe().1, class.describe().2));
        let others = [
            (Class::Denied, StatusCode::UNAUTHORIZED, "The token is missing, wrong or has ended."),
            (
                Class::Refused,
                StatusCode::TOO_MANY_REQUESTS,
                "The node is overloaded, or the token is over a limit.",
            ),
            (Class::Invalid, StatusCode::PAYLOAD_TOO_LARGE, "The request is too large."),
            (Class::Invalid, StatusCode::UNSUPPORTED_MEDIA_TYPE, "The body is not marked as JSON."),
        ];
        let mut responses = json!({});
        for (class, code, meaning) in usual.into_iter().chain(others) {
            let schema = match (route.reply, class) {
                _ if !is_write && class <= Class::Conflict => continue,
                (Reply::Batch, Class::Confirmed | Class::Declined | Class::Conflict) => {
                    reference("BatchReply")
                }
                (Reply::Batch, _) => {
                    json!({ "anyOf": [reference("BatchReply"), reference("Error")] })
                }
                (_, Class::Confirmed | Class::Declined) => reference("Outcome"),
                _ => reference("Error"),
            };
            responses[code.as_str()] =
                json!({ "description": meaning, "content": content(schema) });
        }
        if !is_write {
            let reply = self.message(&route.method.reply, Way::Out);
            if route.confirms() {
                let schema = &mut self.0[&route.method.reply.name];
                schema["properties"]["status"] = status_among(&[Class::Confirmed]);
            }
            let lines = json!({ "schema": described(reply.clone(), LINES) });
            let content = match route.reply {
                Reply::Feed => json!({ JSON_LINES: lines }),
                Reply::Long => json!({ JSON: { "schema": reply }, JSON_LINES: lines }),
                _ => content(reply),
            };
            responses["200"] = json!({ "description": "The answer.", "content": content });
        }
        responses
    }

    fn add_answers(&mut self) {
        let details = ["Invalid", "Refused", "HalfApplied"].map(Message::named);
        let fields = details.iter().flat_map(|it| &it.fields);
        let mut error =
            Map::from_iter(fields.map(|it| (it.name.clone(), self.field(it, Way::Out))));
        error.insert("status".into(), status_among(&Class::ALL[2..]));
        error.insert("error".into(), json!({ "type": "string", "description": "For people." }));
        self.0.insert("Error".into(), object(error, vec!["status", "error"]));

        let result = json!({ "oneOf": [self.message(&Message::named("Outcome"), Way::Out), reference("Error")] });
        let batch = Map::from_iter([
            (
                "status".into(),
                described(status_among(&Class::ALL), "The last of these that any result has."),
            ),
            (
                "results".into(),
                json!({ "type": "array", "items": result, "description": "In the order asked." }),
            ),
        ]);
        self.0.insert("BatchReply".into(), object(batch, vec!["status", "results"]));
    }

    fn message(&mut self, message: &Message, way: Way) -> Value {
        let is_input = way == Way::In;
        let is_part = message.fields.iter().any(|it| it.name == "stalled");
        let fields = message.fields.iter().filter(|it| it.name != "stalled");
        let fields = Vec::from_iter(fields.filter(|it| is_input || it.name != "seen"));
        let is_required = |it: &&&Field| match way {
            Way::In => it.is_required,
            Way::Out => it.is_required || !it.may_be_absent() || is_part && it.name == "end",
        };
        let mut required = Vec::from_iter(fields.iter().filter(is_required).map(|it| &*it.name));
        let mut properties =
            Map::from_iter(fields.iter().map(|it| (it.name.clone(), self.field(it, way))));
        if !is_input && fields.iter().any(|it| matches!(it.kind, Kind::Id)) {
            let text = "The id as a UUID, if it has the marks of one or more than 96 bits.";
            properties.insert("uuid".into(), json!({ "type": "string", "description": text }));
        }
        if message.is_outcome() {
            properties.insert("status".into(), status_among(&Class::ALL[..2]));
            required.push("status");
        }
        let mut schema = described(object(properties, required), &message.comment);
        if is_input {
            schema["additionalProperties"] = false.into();
        }
        let name = message.name.replace('.', "") + if is_input { "Input" } else { "" };
        self.0.insert(name.clone(), schema);
        reference(&name)
    }

    fn field(&mut self, field: &Field, way: Way) -> Value {
        let one = match &field.kind {
            Kind::Bool => json!({ "type": "boolean" }),
            Kind::Text => json!({ "type": "string" }),
            Kind::Double => json!({ "type": "number" }),
            Kind::Integer(it) if it.is_wide() => {
                let pattern = if it.is_signed() { "^-?[0-9]+$" } else { "^[0-9]+$" };
                json!({ "type": "string", "pattern": pattern })
            }
            Kind::Integer(it) => {
                let (least, most) = (*it.range().start() as i64, *it.range().end() as i64);
                json!({ "type": "integer", "minimum": least, "maximum": most })
            }
            Kind::Enum(values) => {
                json!({ "type": "string", "enum": Vec::from_iter(values.iter().map(|it| &it.1)) })
            }
            Kind::Entry => {
                let map = json!({ "type": "object", "additionalProperties": { "type": "string" } });
                return described(map, &field.comment);
            }
            Kind::Message(message) => self.message(message, way),
            Kind::Id => json!({
                "type": "string",
                "description": "A whole number of up to 128 bits, or a UUID. Answers give the number.",
            }),
            Kind::ReadAt => json!({
                "type": "string",
                "description": format!("The snapshot: {READ_AT_FORMS}. The default is `strong`."),
            }),
        };
        let whole = if field.is_list { json!({ "type": "array", "items": one }) } else { one };
        described(whole, &field.comment)
    }
}
