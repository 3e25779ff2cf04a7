//! Which node speaks for a site, and the links that it holds to the others.

mod contradicted;
pub(crate) mod delivery;
pub(crate) mod founding;
pub(crate) mod gateway;
pub(crate) mod releases;
pub(crate) mod twins;
pub(crate) mod uplink;
pub(crate) mod uptime;
