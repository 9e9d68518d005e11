//! The shape of each message in JSON, taken from its descriptor.

use std::collections::HashMap;
use std::sync::LazyLock;

use prost::Message as _;
use prost::encoding::WireType;
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{
    DescriptorProto, EnumDescriptorProto, FieldDescriptorProto, FileDescriptorProto,
    FileDescriptorSet,
};

const PACKAGE: &str = ".meridian.v1.";
/// Protobuf takes a missing number for zero. But a leg that lacks its wallet must not pay wallet 0.
const REQUIRED: [&str; 10] =
    ["amount", "id", "key", "hold", "wallet", "change", "owner", "first", "last", "timestamp"];
/// These are for Meridian's own programs.
const HIDDEN: [&str; 2] = ["packed", "new_sources"];

/// The numbers of the fields of a descriptor, by which its comments are found.
const FILE_MESSAGES: i32 = 4;
const FILE_SERVICES: i32 = 6;
const MESSAGE_FIELDS: i32 = 2;
const MESSAGE_MESSAGES: i32 = 3;
const SERVICE_METHODS: i32 = 2;

pub struct Message {
    /// Within the package, such as `Operation.Hold`.
    pub name: String,
    pub comment: String,
    pub fields: Vec<Field>,
}

pub struct Field {
    pub name: String,
    pub number: u32,
    pub comment: String,
    pub kind: Kind,
    pub is_list: bool,
    /// Of the fields that share this, at most one is set. An `optional` field has one to itself.
    pub oneof: Option<i32>,
    pub is_required: bool,
}

pub enum Kind {
    Bool,
    Text,
    Double,
    Integer(Integer),
    /// The values that have a meaning, each with its name as the commands spell it.
    Enum(Vec<(i32, String)>),
    Message(Message),
    /// An entry of a map from text to text. Together they are one object in JSON.
    Entry,
    /// These two are messages in gRPC, and strings in JSON.
    Id,
    ReadAt,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Integer {
    Uint32,
    Int32,
    Uint64,
    Int64,
    Sint64,
    Fixed64,
    Sfixed64,
}

impl Integer {
    pub fn range(self) -> std::ops::RangeInclusive<i128> {
        match self {
            Self::Uint32 => 0..=u32::MAX.into(),
            Self::Int32 => i32::MIN.into()..=i32::MAX.into(),
            Self::Uint64 | Self::Fixed64 => 0..=u64::MAX.into(),
            Self::Int64 | Self::Sint64 | Self::Sfixed64 => i64::MIN.into()..=i64::MAX.into(),
        }
    }

    pub fn is_signed(self) -> bool {
        *self.range().start() < 0
    }

    /// JavaScript would round it, so it is written as a string.
    pub fn is_wide(self) -> bool {
        !matches!(self, Self::Uint32 | Self::Int32)
    }
}

impl Kind {
    pub fn wire_type(&self) -> WireType {
        match self {
            Self::Double | Self::Integer(Integer::Fixed64 | Integer::Sfixed64) => {
                WireType::SixtyFourBit
            }
            Self::Bool | Self::Integer(_) | Self::Enum(_) => WireType::Varint,
            Self::Text | Self::Entry | Self::Message(_) | Self::Id | Self::ReadAt => {
                WireType::LengthDelimited
            }
        }
    }
}

impl Field {
    /// Whether an answer leaves it out if it is not set. Any other is then written as zero, or as empty.
    pub fn may_be_absent(&self) -> bool {
        let is_nullable = match &self.kind {
            Kind::Message(_) | Kind::Id | Kind::ReadAt => true,
            Kind::Enum(values) => values.iter().all(|it| it.0 != 0),
            // It belongs to a request, and is not recorded.
            _ => self.name == "seen",
        };
        !self.is_list && (is_nullable || self.oneof.is_some())
    }
}

impl Message {
    pub fn named(name: &str) -> Self {
        let Declared { file, path, descriptor } = &INDEX.messages[name];
        let fields = (0..).zip(&descriptor.field).filter(|it| !HIDDEN.contains(&it.1.name()));
        let fields = fields.map(|(place, field)| Field {
            name: field.name().into(),
            number: field.number() as u32,
            comment: comment(file, &[&path[..], &[MESSAGE_FIELDS, place]].concat()),
            kind: kind_of(field),
            is_list: field.label() == Label::Repeated,
            oneof: field.oneof_index,
            is_required: field.oneof_index.is_none() && REQUIRED.contains(&field.name()),
        });
        Self { name: name.into(), comment: comment(file, path), fields: fields.collect() }
    }

    /// It has an outcome's fields, and before them `status`, which says whether it was declined.
    pub fn is_outcome(&self) -> bool {
        self.name == "Outcome"
    }
}

pub struct Method {
    pub comment: String,
    pub request: Message,
    pub reply: Message,
    pub streams_reply: bool,
}

impl Method {
    pub fn named(service: &str, name: &str) -> Self {
        let find = |file: &FileDescriptorProto| {
            let (outer, service) = (0..).zip(&file.service).find(|it| it.1.name() == service)?;
            let (inner, method) = (0..).zip(&service.method).find(|it| it.1.name() == name)?;
            Some(Self {
                comment: comment(file, &[FILE_SERVICES, outer, SERVICE_METHODS, inner]),
                request: Message::named(local(method.input_type())),
                reply: Message::named(local(method.output_type())),
                streams_reply: method.server_streaming(),
            })
        };
        FILES.iter().find_map(find).expect("every route names a method")
    }
}

fn local(type_name: &str) -> &str {
    type_name.strip_prefix(PACKAGE).expect("the API imports nothing")
}

fn kind_of(field: &FieldDescriptorProto) -> Kind {
    match field.r#type() {
        Type::Bool => Kind::Bool,
        Type::String => Kind::Text,
        Type::Double => Kind::Double,
        Type::Uint32 => Kind::Integer(Integer::Uint32),
        Type::Int32 => Kind::Integer(Integer::Int32),
        Type::Uint64 => Kind::Integer(Integer::Uint64),
        Type::Int64 => Kind::Integer(Integer::Int64),
        Type::Sint64 => Kind::Integer(Integer::Sint64),
        Type::Fixed64 => Kind::Integer(Integer::Fixed64),
        Type::Sfixed64 => Kind::Integer(Integer::Sfixed64),
        Type::Enum => Kind::Enum(values_of(INDEX.enums[local(field.type_name())])),
        Type::Message => match local(field.type_name()) {
            "TransferId" => Kind::Id,
            "ReadAt" => Kind::ReadAt,
            name if name.ends_with(".MetadataEntry") => Kind::Entry,
            name => Kind::Message(Message::named(name)),
        },
        other => panic!("{other:?} has no form in JSON, so `{}` needs one", field.name()),
    }
}

/// `DECLINE_REASON_NOT_EMPTY` of `DeclineReason` becomes `not-empty`.
fn values_of(declared: &EnumDescriptorProto) -> Vec<(i32, String)> {
    let words_in_prefix = declared.name().chars().filter(char::is_ascii_uppercase).count();
    let values = declared.value.iter().map(|value| {
        let words = Vec::from_iter(value.name().split('_').skip(words_in_prefix));
        (value.number(), words.join("-").to_ascii_lowercase())
    });
    values.filter(|it| it.1 != "unspecified").collect()
}

fn comment(file: &FileDescriptorProto, path: &[i32]) -> String {
    let mut places = file.source_code_info.iter().flat_map(|it| &it.location);
    let text = places.find(|it| it.path == path).map_or("", |it| it.leading_comments());
    Vec::from_iter(text.split_whitespace()).join(" ")
}

pub static FILES: LazyLock<Vec<FileDescriptorProto>> = LazyLock::new(|| {
    FileDescriptorSet::decode(meridian_api::DESCRIPTORS).expect("the build encoded them").file
});

static INDEX: LazyLock<Index> = LazyLock::new(|| {
    let mut index = Index::default();
    for file in FILES.iter() {
        index.add(file, "", &[FILE_MESSAGES], &file.message_type, &file.enum_type);
    }
    index
});

#[derive(Default)]
struct Index {
    messages: HashMap<String, Declared>,
    enums: HashMap<String, &'static EnumDescriptorProto>,
}

struct Declared {
    file: &'static FileDescriptorProto,
    path: Vec<i32>,
    descriptor: &'static DescriptorProto,
}

impl Index {
    fn add(
        &mut self,
        file: &'static FileDescriptorProto,
        scope: &str,
        path: &[i32],
        messages: &'static [DescriptorProto],
        enums: &'static [EnumDescriptorProto],
    ) {
        self.enums.extend(enums.iter().map(|it| (format!("{scope}{}", it.name()), it)));
        for (place, descriptor) in (0..).zip(messages) {
            let (name, path) = (format!("{scope}{}", descriptor.name()), [path, &[place]].concat());
            let inner = [&path[..], &[MESSAGE_MESSAGES]].concat();
            let DescriptorProto { nested_type, enum_type, .. } = descriptor;
            self.add(file, &format!("{name}."), &inner, nested_type, enum_type);
            self.messages.insert(name, Declared { file, path, descriptor });
        }
    }
}
