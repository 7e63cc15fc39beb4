//! Who a client is and what it may read.

use std::fmt;
use std::net::IpAddr;

use axum::http::StatusCode;
use delmora_types::MemberId;

use crate::error::ApiError;

/// The prefix of the `subjectAltName` URIs that name a role.
const ROLE_PREFIX: &str = "urn:delmora:";

/// The unit to which limits apply, however many connections it opens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum ClientId {
    /// All certificates of one member.
    Member(MemberId),
    /// All other certificates with this subject.
    Subject(String),
    /// A client without a certificate: plain HTTP, an incomplete handshake or a health check.
    Address(IpAddr),
}

impl fmt::Display for ClientId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(formatter, "member {member}"),
            Self::Subject(subject) => subject.escape_debug().fmt(formatter),
            Self::Address(address) => address.fmt(formatter),
        }
    }
}

/// What the server knows about the client of one connection.
#[derive(Clone)]
pub(crate) struct Identity {
    pub client: ClientId,
    pub roles: Roles,
    /// The Unix time at which the client's certificate chain expires.
    pub expires_at_seconds: Option<i64>,
}

impl Identity {
    /// Plain HTTP, which is served on loopback only, has every role.
    pub fn from_loopback_address(address: IpAddr) -> Self {
        Self {
            client: ClientId::Address(address),
            roles: Roles {
                member: Some(MemberScope::All),
                is_auditor: true,
                is_operator: true,
                is_malformed: false,
            },
            expires_at_seconds: None,
        }
    }
}

/// The members for which a client acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberScope {
    One(MemberId),
    All,
}

/// The clients that may call an endpoint.
#[derive(Clone, Copy)]
pub(crate) enum Audience {
    AnyCertificate,
    AnyRole,
    Member,
    MemberOrAuditor,
    Auditor,
    AuditorOrOperator,
    Operator,
}

impl Audience {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::AnyCertificate => "no role",
            Self::AnyRole => "the role member, auditor or operator",
            Self::Member => "the role member",
            Self::MemberOrAuditor => "the role member or auditor",
            Self::Auditor => "the role auditor",
            Self::AuditorOrOperator => "the role auditor or operator",
            Self::Operator => "the role operator",
        }
    }
}

/// The roles of one connection. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roles {
    pub member: Option<MemberScope>,
    is_auditor: bool,
    is_operator: bool,
    /// An unknown role or a second member role voids all roles.
    is_malformed: bool,
}

impl Roles {
    /// Reads the roles from a certificate's URIs. URIs of other applications are ignored.
    pub fn from_uris<'a>(uris: impl Iterator<Item = &'a str>) -> Self {
        let mut names = uris.filter_map(|uri| uri.strip_prefix(ROLE_PREFIX));
        names
            .try_fold(Self::default(), Self::add_role)
            .unwrap_or(Self {
                is_malformed: true,
                ..Self::default()
            })
    }

    fn add_role(mut self, name: &str) -> Option<Self> {
        match name {
            "auditor" => self.is_auditor = true,
            "operator" => self.is_operator = true,
            _ if self.member.is_some() => return None,
            "member:all" => self.member = Some(MemberScope::All),
            _ => {
                let id = name.strip_prefix("member:")?.parse().ok()?;
                self.member = Some(MemberScope::One(MemberId(id)));
            }
        }
        Some(self)
    }

    pub fn check_audience(self, audience: Audience) -> Result<(), ApiError> {
        let is_allowed = match audience {
            Audience::AnyCertificate => true,
            Audience::AnyRole => self.member.is_some() || self.is_auditor || self.is_operator,
            Audience::Member => self.member.is_some(),
            Audience::MemberOrAuditor => self.member.is_some() || self.is_auditor,
            Audience::Auditor => self.is_auditor,
            Audience::AuditorOrOperator => self.is_auditor || self.is_operator,
            Audience::Operator => self.is_operator,
        };
        if is_allowed {
            return Ok(());
        }
        Err(self.build_refusal("this endpoint", audience.get_description()))
    }

    /// Returns whether the client has the role of `member`.
    pub fn can_act_for(self, member: MemberId) -> bool {
        [Some(MemberScope::All), Some(MemberScope::One(member))].contains(&self.member)
    }

    /// Fails unless the client may submit transfers of the debtor `member`.
    pub fn check_submit_access(self, member: MemberId) -> Result<(), ApiError> {
        if self.can_act_for(member) {
            return Ok(());
        }
        let action = format!("access to the transfers of member {member}");
        Err(self.build_refusal(&action, &format!("the role member:{member}")))
    }

    /// Fails unless the client may read the transfers of `member`. The error depends on no stored
    /// data, so it does not reveal whether a transfer exists.
    pub fn check_read_access(self, member: MemberId) -> Result<(), ApiError> {
        if self.is_auditor {
            return Ok(());
        }
        self.check_submit_access(member)
    }

    fn build_refusal(self, action: &str, requirement: &str) -> ApiError {
        let member = self.member.map(|scope| match scope {
            MemberScope::One(member) => format!("member:{member}"),
            MemberScope::All => "member:all".to_owned(),
        });
        let names = [
            member.as_deref(),
            self.is_auditor.then_some("auditor"),
            self.is_operator.then_some("operator"),
        ];
        let names = Vec::from_iter(names.into_iter().flatten()).join(", ");
        let content = match self.is_malformed {
            true => "an unknown role or two member roles".to_owned(),
            false => format!("the roles [{names}]"),
        };
        let detail = format!(
            "{action} requires {requirement}; the client certificate has {content} \
             (subjectAltName = URI:{ROLE_PREFIX}ROLE)"
        );
        ApiError::new(StatusCode::FORBIDDEN, detail).with_field("certificate")
    }
}
