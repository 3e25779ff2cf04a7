//! Invitations. A token proves itself, so any node of the inviting site can check it without a record
//! of it. That it is used only once is for that site to remember, by its [`TokenId`].

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use hawser_model::{FleetId, SiteId, SiteName, Time, codec};
use serde::{Deserialize, Serialize};

use crate::credentials::fleet_of;
use crate::{Credentials, TrustError, tls};

const PREFIX: &str = "hawser-";
const SEAL: &str = "hawser 1 invitation";
const CHECKSUM_BYTES: usize = 4;
/// These bound the search in a pasted text. A token with five of the longest host names has half as many characters.
const MAX_TOKEN_CHARS: usize = 4096;
const MAX_PREFIXES: usize = 32;

/// Tells one token from every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 16]);

/// Lets one node join one site. Whoever reads it can use it, so it is not `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    terms: Terms,
    seal: [u8; 32],
}

#[derive(Clone, Serialize, Deserialize)]
struct Terms {
    id: TokenId,
    /// The hash of the present authority's certificate.
    authority: FleetId,
    inviter: SiteId,
    addresses: Vec<String>,
    site: SiteName,
    generation: u32,
    expires_seconds: i64,
    is_confined: bool,
    cold_start: u64,
}

/// Why a token is no good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// Mistyped or cut short.
    #[error("that is not a whole token: copy all of the line that `hawser invite` printed")]
    Malformed,
    /// Altered, or made by somebody else.
    #[error("the token was not issued by this site: ask for a new one with `hawser invite`")]
    Forged,
    /// Too old by the inviting site's clock, which is the only one consulted.
    #[error("the token expired at {0}: ask for a new one with `hawser invite`")]
    Expired(Time),
}

impl Token {
    /// Where the inviting site's nodes are.
    pub fn addresses(&self) -> &[String] {
        &self.terms.addresses
    }

    /// The site that it invites to.
    pub fn site(&self) -> &SiteName {
        &self.terms.site
    }

    /// How often that site's keys had been revoked when this was issued. The next time voids it.
    pub fn generation(&self) -> u32 {
        self.terms.generation
    }

    /// Which token it is.
    pub fn id(&self) -> TokenId {
        self.terms.id
    }

    /// See [`Credentials::confine`].
    pub fn is_confined(&self) -> bool {
        self.terms.is_confined
    }

    /// See [`Credentials::tie_to_start`].
    pub fn cold_start(&self) -> u64 {
        self.terms.cold_start
    }

    /// The only site that may be shown this token.
    pub fn inviter(&self) -> SiteId {
        self.terms.inviter
    }

    /// TLS settings that trust only the fleet which issued this.
    pub fn client(&self) -> Arc<rustls::ClientConfig> {
        tls::joining(self.terms.authority)
    }
}

impl Credentials {
    /// Invites a node to `site`, whose keys are of this `generation`. It must come to one of `addresses` before `expires`.
    pub fn invite(
        &self,
        site: SiteName,
        generation: u32,
        addresses: Vec<String>,
        expires: Time,
    ) -> Result<Token, TrustError> {
        self.for_site(&site)?;
        let (id, authority, inviter) =
            (TokenId(rand::random()), fleet_of(&self.fleet_certificate), self.site());
        let terms = Terms {
            id,
            authority,
            inviter,
            addresses,
            site,
            generation,
            expires_seconds: expires.parts().0,
            is_confined: false,
            cold_start: 0,
        };
        Ok(Token { seal: self.seal(&terms).into(), terms })
    }

    /// Makes a new token good only at the node that has issued it, for when its site can record nothing.
    pub fn confine(&self, token: Token) -> Token {
        let terms = Terms { is_confined: true, ..token.terms };
        Token { seal: self.seal(&terms).into(), terms }
    }

    /// Notes in a new token which start of its site it is from. After another, the site may have forgotten its use.
    pub fn tie_to_start(&self, token: Token, cold_start: u64) -> Token {
        let terms = Terms { cold_start, ..token.terms };
        Token { seal: self.seal(&terms).into(), terms }
    }

    /// Checks `token`, and returns the credentials that it earns if its id has not been seen before.
    pub fn honour(&self, token: &Token, now: Time) -> Result<(TokenId, Self), TokenError> {
        // A `Hash` compares in constant time.
        if self.seal(&token.terms) != token.seal {
            return Err(TokenError::Forged);
        }
        let expires = Time::from_parts(token.terms.expires_seconds, 0);
        if now >= expires {
            return Err(TokenError::Expired(expires));
        }
        Ok((token.terms.id, self.for_site(&token.terms.site).map_err(|_| TokenError::Forged)?))
    }

    fn seal(&self, terms: &Terms) -> blake3::Hash {
        self.site_secret.authenticate(SEAL, &codec::encode(terms))
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(self);
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = TokenError;

    /// Finds the first token in whatever was pasted: it may be wrapped, quoted as mail, or amid other words.
    fn from_str(text: &str) -> Result<Self, TokenError> {
        let text = text.replace(['\u{2010}', '\u{2011}', '\u{2212}'], "-").replace('\u{2014}', "--");
        // Word processors make an en dash of one hyphen, or of two.
        ["-", "--"]
            .into_iter()
            .find_map(|dash| find(&text.replace('\u{2013}', dash)))
            .ok_or(TokenError::Malformed)
    }
}

/// Drops all that cannot be part of a token. One may end wherever something was dropped, and its checksum says where it does.
fn find(text: &str) -> Option<Token> {
    let (mut kept, mut ends) = (String::new(), Vec::new());
    let is_foreign = |it: char| !it.is_ascii_alphanumeric() && it != '-' && it != '_';
    for word in text.split(is_foreign).filter(|word| !word.is_empty()) {
        kept.push_str(word);
        ends.push(kept.len());
    }
    // Word processors capitalise the start of a sentence.
    kept.replace("Hawser-", PREFIX).match_indices(PREFIX).take(MAX_PREFIXES).find_map(|(at, _)| {
        let bodies = ends.iter().filter_map(|end| kept.get(at + PREFIX.len()..*end));
        bodies.take_while(|body| body.len() <= MAX_TOKEN_CHARS).find_map(decode)
    })
}

fn decode(body: &str) -> Option<Token> {
    let bytes = URL_SAFE_NO_PAD.decode(body).ok()?;
    let (record, sum) = bytes.split_last_chunk()?;
    (*sum == checksum(record)).then(|| codec::decode(record).ok())?
}

/// Catches a typing mistake before it sends the joining node to a wrong address.
fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: Time = Time(1_800_000_000_000_000_000);
    const MORNING: Time = Time(NOON.0 - 1);

    fn name(text: &str) -> SiteName {
        text.parse().unwrap()
    }

    fn invitation() -> (Credentials, Token) {
        let bergen = Credentials::found_fleet(name("bergen"));
        let token = bergen.invite(name("skarv"), 0, vec!["bergen-1:7400".into()], NOON).unwrap();
        (bergen, token)
    }

    #[test]
    fn a_token_earns_its_sites_credentials_until_it_expires() {
        let (bergen, token) = invitation();
        let token: Token = format!("{token}\n").parse().unwrap();
        let (_, skarv) = bergen.honour(&token, MORNING).unwrap();
        assert_eq!((skarv.site_name(), skarv.fleet()), (&name("skarv"), bergen.fleet()));
        assert_eq!(bergen.honour(&token, NOON).err(), Some(TokenError::Expired(NOON)));
    }

    #[test]
    fn a_token_cannot_be_altered_or_taken_elsewhere() {
        let (bergen, token) = invitation();
        let mut promoted = token.clone();
        promoted.terms.site = name("bergen");
        assert_eq!(bergen.honour(&promoted, MORNING).err(), Some(TokenError::Forged));
        let skarv = bergen.for_site(&name("skarv")).unwrap();
        assert_eq!(skarv.honour(&token, MORNING).err(), Some(TokenError::Forged));
    }

    #[test]
    fn every_typing_mistake_is_noticed() {
        let text = invitation().1.to_string();
        for at in 0..text.len() {
            let wrong = if &text[at..=at] == "A" { "B" } else { "A" };
            assert!(format!("{}{wrong}{}", &text[..at], &text[at + 1..]).parse::<Token>().is_err());
            assert!(text[..at].parse::<Token>().is_err());
        }
    }

    #[test]
    fn a_token_is_found_in_what_people_paste() {
        let text = invitation().1.to_string();
        let wrapped = |gap: &str| [&text[..4], &text[4..72], &text[72..]].join(gap);
        for pasted in [
            wrapped("\r\n"),
            wrapped("=\n"),
            wrapped(" \\\n  "),
            wrapped("\u{ad}\u{200b}\u{a0}"),
            format!("> > {}", wrapped("\n> > ")),
            format!("\u{feff}\u{201c}{text}\u{201d}."),
            format!("On hawser-2, run `hawser join --token {text} --listen X`\n\nRegards\nKari"),
            text.replacen("hawser", "Hawser", 1).replace("--", "\u{2014}").replace('-', "\u{2013}"),
        ] {
            assert_eq!(pasted.parse::<Token>().map(|token| token.to_string()), Ok(text.clone()), "{pasted}");
        }
    }

    #[test]
    fn a_mangled_token_is_refused_or_read_as_it_was() {
        let text = invitation().1.to_string();
        for seed in 0..5000u32 {
            let mut mangled = Vec::from_iter(text.chars());
            for edit in blake3::hash(&seed.to_le_bytes()).as_bytes().chunks(4).take(1 + seed as usize % 4) {
                let at = usize::from(edit[0]) % mangled.len();
                let new = char::from_u32(u32::from(edit[1]) + 0x2000 * u32::from(edit[2] % 2));
                mangled.splice(at..at + usize::from(edit[3] % 2), new);
            }
            assert!(String::from_iter(mangled).parse::<Token>().ok().is_none_or(|it| it.to_string() == text));
        }
    }

    #[test]
    fn another_site_invites_only_to_itself() {
        let skarv = invitation().0.for_site(&name("skarv")).unwrap();
        let token = skarv.invite(name("skarv"), 0, Vec::new(), NOON).unwrap();
        assert_eq!(skarv.honour(&token, MORNING).unwrap().1.site_key(), skarv.site_key());
        assert!(skarv.invite(name("oslo"), 0, Vec::new(), NOON).is_err());
    }
}
