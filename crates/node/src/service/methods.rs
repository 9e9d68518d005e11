//! What must be known of a call from its path alone, before any of its message is read.

use meridian_cluster::Role;

pub struct Rules {
    /// The weakest token that may make it.
    pub role: Role,
    /// A token that may read only some wallets may make it, since it tells of no others.
    pub heeds_read_limits: bool,
    /// Another node may make it, with its certificate in place of a token.
    pub is_for_nodes: bool,
    /// Only a new host makes it, with an invitation in place of a token.
    pub is_for_joiners: bool,
    /// Its answer is cut off when its token ends. A call that can have an effect is left to tell of that.
    pub ends_with_token: bool,
    /// The caller sends any number of messages.
    pub is_stream: bool,
    /// For each byte of its longest message, the bytes that it may keep.
    pub growth: usize,
    /// What it keeps beyond an ordinary call's buffers, whatever it is sent.
    pub bytes: usize,
}

/// The decoder's buffer, and a decoded form that is as large.
const PLAIN: Rules = Rules {
    role: Role::Auditor,
    heeds_read_limits: false,
    is_for_nodes: false,
    is_for_joiners: false,
    ends_with_token: true,
    is_stream: false,
    growth: 2,
    bytes: 0,
};
const WRITES: Rules = Rules { ends_with_token: false, ..PLAIN };
const COMMAND: Rules = Rules { role: Role::Operator, growth: LISTS, ..WRITES };
/// Two bytes can stand for an entry of sixteen in a list. Reflection keeps as many copies.
const LISTS: usize = 9;
/// The descriptions of files that wait for reflection's encoder.
const REFLECTION_BYTES: usize = 128 << 10;

impl Rules {
    /// Whether the log must say who made it.
    pub fn is_command(&self) -> bool {
        matches!(self.role, Role::Operator | Role::Registrar)
    }

    pub fn offers_a_file(&self) -> bool {
        self.is_for_nodes && self.is_command()
    }

    pub fn at(path: &str) -> Self {
        let method = path.rsplit_once('/').map_or("", |(_, method)| method);
        // Any other is denied, so that no new one is open by mistake.
        let heeds_read_limits = matches!(
            method,
            "Transfer"
                | "Apply"
                | "Exchange"
                | "Balances"
                | "OpenWallets"
                | "Now"
                | "Routes"
                | "GetClusterFile"
                | "Lookup"
                | "Wallets"
                | "SettledBalances"
                | "Holds"
                | "Statement"
                | "Find"
                | "Resolve"
                | "Check"
                | "Watch"
                | "ServerReflectionInfo"
        );
        Self { heeds_read_limits, ..Self::of(method) }
    }

    fn of(method: &str) -> Self {
        match method {
            "Transfer" => Self { role: Role::Payer, ..WRITES },
            // The role depends on the operation.
            "Apply" => WRITES,
            "Exchange" => Self { is_stream: true, ..WRITES },
            "ServerReflectionInfo" => {
                Self { is_stream: true, growth: LISTS, bytes: REFLECTION_BYTES, ..PLAIN }
            }
            "OpenWallets" => Self { role: Role::Registrar, ..COMMAND },
            "Release" | "WriteOff" | "Resume" | "VoteOnChange" | "CutLinks" | "SickenDisk" => {
                COMMAND
            }
            "Invite" => Self { role: Role::Operator, ..WRITES },
            "Join" => Self { is_for_joiners: true, ..WRITES },
            "AdvanceClock" => COMMAND,
            "OfferClusterFile" => Self { is_for_nodes: true, ..COMMAND },
            "GetClusterFile" | "Status" | "Routes" => Self { is_for_nodes: true, ..PLAIN },
            _ => PLAIN,
        }
    }
}
