//! `transfer`, `hold`, `capture` and `void`.

use meridian_model::{AskedLeg, Currency, Expiry, Identity, Kind};

use super::Session;
use super::json::Id;
use super::times::Moment;
use super::write::Write;
use crate::wallet_words::wallet;

const LEG: &str = "WALLET:CHANGE[:CURRENCY]";

/// A name may have colons, so this and the next are read from the right.
pub fn parse_leg(text: &str) -> Result<AskedLeg, String> {
    const FORM: &str = "write WALLET:CHANGE in whole minor units, such as 1:-50 or @ada:-50:EUR";
    let (head, last) = text.rsplit_once(':').ok_or(FORM)?;
    let (word, change, currency) = match last.parse() {
        Ok(change) => (head, change, None),
        Err(_) => {
            let (word, change) = head.rsplit_once(':').ok_or(FORM)?;
            (word, change.parse().map_err(|_| FORM)?, Some(last.parse::<Currency>()))
        }
    };
    let wallet =
        wallet(word).map_err(|why| if word.starts_with('@') { why } else { FORM.into() })?;
    Ok(AskedLeg { wallet, change, currency: currency.transpose().map_err(|why| why.to_string())? })
}

fn parse_identity(text: &str) -> Result<Identity, String> {
    const FORM: &str = "write OWNER:ID, such as 1:7 or @ada:7";
    let (owner, id) = text.rsplit_once(':').ok_or(FORM)?;
    Ok(Identity { owner: wallet(owner).map_err(|_| FORM)?, id: id.parse::<Id>()?.0 })
}

fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    match (text.parse(), crate::common::duration(text)) {
        (Ok(Moment::At(timestamp)), _) => Ok(Expiry::At(timestamp)),
        (_, Ok(length)) => Ok(Expiry::After(length.into())),
        _ => Err("give a length of time, such as 10s or 7d, or a date and time"),
    }
}

#[derive(clap::Args)]
struct DefaultCurrency {
    /// The currency of the legs that name none. Their wallets must hold it.
    #[arg(long, requires = "legs")]
    currency: Option<Currency>,
}

impl DefaultCurrency {
    fn give_to(&self, mut legs: Vec<AskedLeg>) -> Vec<AskedLeg> {
        legs.iter_mut().for_each(|leg| leg.currency = leg.currency.or(self.currency));
        legs
    }
}

#[derive(clap::Args)]
#[command(after_help = "Examples:
  meridian transfer --id 7 1:-50 2:49 3:1 --reference 'order 7'
  meridian transfer --id 8 --refunds 1:7 2:-20 1:20
  meridian transfer --id 9 1:-100:EUR 90:100:EUR 91:-108:USD 5:108:USD

It exits with 0 only if the transfer is confirmed.")]
pub struct Transfer {
    /// Each wallet, by its number or @NAME, and its change, negative for a debit. The changes in each currency must sum to zero.
    #[arg(required = true, value_name = LEG, value_parser = parse_leg)]
    legs: Vec<AskedLeg>,
    #[command(flatten)]
    currency: DefaultCurrency,
    /// Reverse part of this transfer or capture. All its refunds together never exceed it.
    #[arg(long, value_name = "OWNER:ID", value_parser = parse_identity)]
    refunds: Option<Identity>,
    /// Pass limits and freezes, as a chargeback must. It takes a token that allows this.
    #[arg(long)]
    privileged: bool,
    #[command(flatten)]
    write: Write,
    #[command(flatten)]
    session: Session,
}

impl Transfer {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { legs, currency, refunds, privileged: is_privileged, write, session } = self;
        let legs = currency.give_to(legs);
        write.send(&session, Kind::Transfer { legs, refunds, is_privileged }).await
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example: meridian hold --id 7 --owner 2 --expires 7d 1:-50 2:50

A token that may debit the hold's owner can capture or void it. For a hold of zero, name the payer with --owner.")]
pub struct Hold {
    /// The transfer that a whole capture will post.
    #[arg(required = true, value_name = LEG, value_parser = parse_leg)]
    legs: Vec<AskedLeg>,
    /// Free the money this long after the hold's timestamp, such as 7d, or at this time.
    #[arg(long, value_name = "WHEN", value_parser = parse_expiry)]
    expires: Expiry,
    /// End this hold in the same instant, which raises, lowers or extends it. Only what is added needs funds.
    #[arg(long, value_name = "OWNER:ID", value_parser = parse_identity)]
    replaces: Option<Identity>,
    #[command(flatten)]
    currency: DefaultCurrency,
    #[command(flatten)]
    write: Write,
    #[command(flatten)]
    session: Session,
}

impl Hold {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { legs, expires: expiry, replaces, currency, write, session } = self;
        let legs = currency.give_to(legs);
        let kind = match replaces {
            Some(hold) => Kind::Replace { hold, legs, expiry },
            None => Kind::Hold { legs, expiry },
        };
        write.send(&session, kind).await
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example: meridian capture --id 8 --hold 2:7 1:-30 2:29 3:1 --keep")]
pub struct Capture {
    /// They may debit only the held wallets, and credit any others. [default: all that is left]
    #[arg(value_name = LEG, value_parser = parse_leg)]
    legs: Vec<AskedLeg>,
    /// The hold.
    #[arg(long, value_name = "OWNER:ID", value_parser = parse_identity)]
    hold: Identity,
    /// Leave the rest held, for a later capture. Otherwise it is freed.
    #[arg(long)]
    keep: bool,
    /// Let the debits exceed what is left, if the funds allow.
    #[arg(long, conflicts_with = "keep", requires = "legs")]
    allow_tip: bool,
    #[command(flatten)]
    currency: DefaultCurrency,
    #[command(flatten)]
    write: Write,
    #[command(flatten)]
    session: Session,
}

impl Capture {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { legs, hold, keep: keeps_rest, allow_tip, currency, write, session } = self;
        let legs = currency.give_to(legs);
        let kind = match allow_tip {
            true => Kind::CaptureWithTip { hold, legs },
            false => Kind::Capture { hold, legs, keeps_rest },
        };
        write.send(&session, kind).await
    }
}

#[derive(clap::Args)]
pub struct Void {
    /// The hold.
    #[arg(long, value_name = "OWNER:ID", value_parser = parse_identity)]
    hold: Identity,
    #[command(flatten)]
    write: Write,
    #[command(flatten)]
    session: Session,
}

impl Void {
    pub async fn run(self) -> anyhow::Result<()> {
        self.write.send(&self.session, Kind::Void { hold: self.hold }).await
    }
}
