//! The folder of keys. Each file is read only by those who need it, so a host gets only its own:
//!
//! | file | who needs it |
//! |---|---|
//! | `ca.pem` | nodes and clients |
//! | `ca.key` | whoever adds nodes, or acts while most nodes are away |
//! | `<node>.crt`, `<node>.key` | that node |
//! | `<role>.token` | clients of that role; nodes too, if the cluster file lists no tokens |
//! | `ntp.key` | whoever adds nodes or masters |
//! | `<name>.ntp` | that node, master or reference |
//!
//! A [host file](crate::HostFile) has the same for one process, and can stand in for the folder.
//!
//! No type here prints a secret: their `Debug` is redacted and errors name only the file.

mod api_verifier;
mod authority;
mod join_token;
mod signing;
mod time_keys;
mod tls;
mod tokens;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ring::rand::SecureRandom;
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, Error, HostFile, Result};
pub use api_verifier::ApiVerifier;
pub use authority::Trust;
pub use join_token::JoinToken;
pub use signing::{Signatory, Signature, Signer, Verifier};
pub use time_keys::{NtpKey, TimeKeys, key_id, operator_key_id};
pub use tls::{API_SERVER_NAME, NodeKeys, PeerTls};
pub(crate) use tokens::NAME_BYTES_MAX;
pub use tokens::{Grant, Revocation, TokenHash, Wallets, epoch_of, hash_of, new_token};

/// A token in this variable is used in place of the ones beside the cluster file.
pub const TOKEN_VARIABLE: &str = "MERIDIAN_TOKEN";

/// What a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Reads, as all others do too.
    Auditor,
    /// Transfers.
    Payer,
    /// Everything.
    Operator,
    /// Opens wallets.
    Registrar,
}

impl Role {
    /// A new cluster has a token for each, and a node has a budget of connections, memory and reads for each.
    pub const MAIN: [Self; 3] = [Self::Auditor, Self::Payer, Self::Operator];
    /// All of them, the weakest first.
    pub const NAMED: [Self; 4] = [Self::Auditor, Self::Payer, Self::Registrar, Self::Operator];

    /// Whether it may do what `other` may.
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Operator || other == Self::Auditor
    }

    /// The one of [`Role::MAIN`] whose budget its calls count against.
    pub fn budget(self) -> Self {
        if self == Self::Registrar { Self::Payer } else { self }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Auditor => "auditor",
            Self::Payer => "payer",
            Self::Operator => "operator",
            Self::Registrar => "registrar",
        }
    }

    fn file(self) -> String {
        format!("{self}.token")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A value that is never printed.
#[derive(Clone)]
pub struct Secret<T>(T);

impl<T> Secret<T> {
    pub fn new(value: T) -> Self {
        Self(value)
    }

    pub fn expose(&self) -> &T {
        &self.0
    }
}

impl<T> fmt::Debug for Secret<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// Sent by clients as `authorization: Bearer <token>`.
pub type Token = Secret<String>;

impl Token {
    /// Writes it to a private file that has no name yet. The result puts that in the place of `path`.
    pub fn draft_for<'a>(&self, path: &'a Path) -> Result<impl FnOnce() -> Result<()> + use<'a>> {
        use std::os::unix::fs::OpenOptionsExt as _;

        use atomic_write_file::unix::OpenOptionsExt as _;
        let mut options = atomic_write_file::OpenOptions::new();
        options.mode(0o600).preserve_mode(false).preserve_owner(false);
        let draft = options.open(path).and_then(|mut draft| {
            writeln!(draft, "{}", self.0)?;
            draft.sync_all().map(|()| draft)
        });
        let draft = draft.map_err(Error::io("write", path))?;
        Ok(move || draft.commit().map_err(Error::io("write", path)))
    }
}

#[test]
fn a_tokens_draft_has_no_name_that_a_killed_command_could_leave_behind() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("token");
    let persist = Secret(String::from("secret")).draft_for(&path).unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    persist().unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "secret\n");
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o600);
}

#[derive(Clone, Debug)]
pub struct Secrets {
    /// Or the one file that stands in for it.
    folder: PathBuf,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Folder,
    HostFile,
    /// Only `ca.pem`, under any name.
    Authority,
}

pub(crate) fn random_hex<const BYTES: usize>() -> String {
    let mut bytes = [0; BYTES];
    ring::rand::SystemRandom::new().fill(&mut bytes).expect("the system has randomness");
    hex::encode(bytes)
}

impl Secrets {
    pub fn in_folder(folder: PathBuf) -> Self {
        Self { folder, kind: Kind::Folder }
    }

    pub(crate) fn in_host_file(file: PathBuf) -> Self {
        Self { folder: file, kind: Kind::HostFile }
    }

    pub(crate) fn of_authority(file: PathBuf) -> Self {
        Self { folder: file, kind: Kind::Authority }
    }

    /// All that the host of this node or master needs, by file name.
    pub(crate) fn keys_of(
        &self,
        cluster: &ClusterFile,
        name: &str,
    ) -> Result<BTreeMap<String, String>> {
        let (mut public, mut private) = (vec![], vec![]);
        if let Ok((_, node)) = cluster.node(name) {
            self.check_tag(node)?;
            public.extend(["ca.pem".to_owned(), format!("{name}.crt")]);
            private.push(format!("{name}.key"));
            private.extend(
                Role::MAIN.map(Role::file).into_iter().filter(|_| cluster.tokens.is_empty()),
            );
        }
        private.extend(cluster.settings.allow_faults.then(|| Role::Operator.file()));
        let public = public.into_iter().map(|file| self.read(&file).map(|text| (file, text)));
        let private =
            private.into_iter().map(|file| self.read_private(&file).map(|text| (file, text)));
        public.chain(private).chain([self.time_key_file(cluster, name)]).collect()
    }

    pub(crate) fn generate(&self, cluster: &ClusterFile) -> Result<()> {
        let created = crate::create_folder(&self.folder, 0o700);
        created.map_err(Error::io("create", &self.folder))?;
        for role in Role::MAIN {
            self.write(&role.file(), &format!("{}\n", random_hex::<32>()))?;
        }
        self.generate_time_keys(cluster)?;
        self.generate_authority(cluster, "")?;
        cluster.active_nodes().try_for_each(|(id, _)| self.certify(cluster, id))
    }

    pub fn token(&self, role: Role) -> Result<Token> {
        let token = self.read_private(&role.file())?.trim().to_owned();
        if token.len() < 16 || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(self.unusable(&role.file(), "a token is 16 or more visible characters"));
        }
        Ok(Secret(token))
    }

    /// For the three tokens that a new cluster's folder has. Each is named after its role.
    pub fn founding_grants(&self) -> Result<Vec<Grant>> {
        let grant = |role: Role| Ok(Grant::new(role.name(), role, &self.token(role)?));
        Role::MAIN.into_iter().map(grant).collect()
    }

    /// Deletes the role files that hold this token, so that commands go on to one that still works.
    pub fn discard(&self, revoked: &Grant) -> Result<()> {
        let holds_it = |role: &Role| {
            self.token(*role).is_ok_and(|it| revoked.hash() == Some(hash_of(it.0.as_bytes())))
        };
        Role::NAMED.into_iter().filter(holds_it).try_for_each(|role| {
            let path = self.folder.join(role.file());
            std::fs::remove_file(&path).map_err(Error::io("remove", &path))
        })
    }

    /// What a client presents: the token in [`TOKEN_VARIABLE`], or else the weakest one in the
    /// folder that is enough for `role`.
    pub fn client_token(&self, role: Role) -> Result<Token> {
        if let Ok(token) = std::env::var(TOKEN_VARIABLE) {
            return Ok(Secret(token.trim().to_owned()));
        }
        let held = |held: &Role| held.includes(role) && self.has(&held.file());
        match Role::NAMED.into_iter().find(held) {
            Some(held) => self.token(held),
            None if self.kind != Kind::Folder => {
                Err(self.unusable("", format_args!("it has no token; set {TOKEN_VARIABLE}")))
            }
            None => Err(self.unusable(
                &role.file(),
                format_args!("it is missing; put it there, or set {TOKEN_VARIABLE}"),
            )),
        }
    }

    /// The file on disk that has it.
    fn path_of(&self, file: &str) -> PathBuf {
        if self.kind == Kind::Folder { self.folder.join(file) } else { self.folder.clone() }
    }

    fn has(&self, file: &str) -> bool {
        match self.kind {
            Kind::Folder => self.path_of(file).exists(),
            Kind::HostFile | Kind::Authority => self.read(file).is_ok(),
        }
    }

    fn write(&self, file: &str, text: &str) -> Result<()> {
        if self.kind != Kind::Folder {
            return Err(
                self.unusable(file, "keys are made only in the operator's folder of secrets")
            );
        }
        crate::file::write_atomically(&self.path_of(file), text, 0o600)
    }

    fn read(&self, file: &str) -> Result<String> {
        let (path, lacks) =
            (self.path_of(file), || self.unusable(file, format_args!("it has no {file}")));
        let text = match self.kind {
            Kind::HostFile => HostFile::load(&path)?.keys.remove(file).ok_or_else(lacks)?,
            Kind::Authority if file != "ca.pem" => return Err(lacks()),
            Kind::Folder | Kind::Authority => {
                std::fs::read_to_string(&path).map_err(Error::io("read", &path))?
            }
        };
        Ok(text.replace('\u{feff}', ""))
    }

    fn read_private(&self, file: &str) -> Result<String> {
        let (text, path) = (self.read(file)?, self.path_of(file));
        let mode = path.metadata().map_err(Error::io("read", &path))?.permissions().mode();
        if mode & 0o007 != 0 {
            return Err(self.unusable(file, "every user can reach it; run `chmod 600` on it"));
        }
        Ok(text)
    }

    fn unusable(&self, file: &str, problem: impl fmt::Display) -> Error {
        Error::Secret { path: self.path_of(file), problem: problem.to_string() }
    }
}
