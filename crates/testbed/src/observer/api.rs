//! Direct HTTP requests to one validator, without failover and past the link proxy.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use delmora_types::api::{ConfigurationProofPage, Status, ValidatorState};
use reqwest::header::ACCEPT;
use reqwest::{Certificate, Client, Identity, Response};

use crate::deployment::Deployment;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct ValidatorApi {
    pub validator: usize,
    base_url: String,
    client: Client,
}

fn build_http_client(deployment: &Deployment) -> Result<Client> {
    let builder = Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(REQUEST_TIMEOUT);
    let Some(tls) = &deployment.tls else {
        return Ok(builder.tls_certs_only([]).build()?);
    };
    let read_file = |path: &Path| {
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let identity = Identity::from_pem(
        &[read_file(&tls.certificate_file)?, read_file(&tls.key_file)?].concat(),
    )?;
    Ok(builder
        .tls_certs_only(Certificate::from_pem_bundle(&read_file(&tls.ca_file)?)?)
        .identity(identity)
        .build()?)
}

impl ValidatorApi {
    /// Returns a client for each of `validators`. They connect on first use.
    pub fn create_clients(
        deployment: &Deployment,
        validators: impl IntoIterator<Item = usize>,
    ) -> Result<Vec<Self>> {
        let client = build_http_client(deployment)?;
        let create_client = |validator| {
            let base_url = deployment
                .get_api_url(validator)?
                .trim_end_matches('/')
                .to_owned();
            Ok(Self {
                validator,
                base_url,
                client: client.clone(),
            })
        };
        validators.into_iter().map(create_client).collect()
    }

    /// Returns a client for the server at `base_url`, such as observer `index`.
    pub fn from_url(deployment: &Deployment, index: usize, base_url: &str) -> Result<Self> {
        Ok(Self {
            validator: index,
            base_url: base_url.to_owned(),
            client: build_http_client(deployment)?,
        })
    }

    async fn send_request(&self, path: &str) -> Result<Response> {
        let request = self
            .client
            .get(format!("{}{path}", self.base_url))
            .timeout(REQUEST_TIMEOUT);
        Ok(request.send().await?.error_for_status()?)
    }

    /// Returns the status, or an error unless the validator is ready.
    pub async fn get_ready_status(&self) -> Result<Status> {
        let status: Status = self.send_request("/v1/status").await?.json().await?;
        ensure!(
            status.state == ValidatorState::Ready,
            "validator {} is catching up",
            self.validator
        );
        Ok(status)
    }

    /// Returns an error unless the validator is ready and connected to every peer.
    pub async fn check_fully_connected(&self) -> Result<()> {
        let status = self.get_ready_status().await?;
        match status.peers.iter().find(|peer| !peer.connected) {
            Some(peer) => bail!("it is not connected to validator {}", peer.validator),
            None => Ok(()),
        }
    }

    /// Returns the text of `/readyz`, whatever its status.
    pub async fn get_readiness_text(&self) -> Result<String> {
        let request = self.client.get(format!("{}/readyz", self.base_url));
        Ok(request
            .timeout(REQUEST_TIMEOUT)
            .send()
            .await?
            .text()
            .await?)
    }

    /// Returns the proofs of the configurations after number `after`.
    pub async fn list_proofs(&self, after: u64) -> Result<ConfigurationProofPage> {
        Ok(self
            .send_request(&format!("/v1/configuration/proofs?after={after}"))
            .await?
            .json()
            .await?)
    }

    /// Returns the Prometheus text of `/metrics`.
    pub async fn get_metrics(&self) -> Result<String> {
        Ok(self.send_request("/metrics").await?.text().await?)
    }

    /// Starts a streamed response. It has no timeout.
    pub async fn open_stream(&self, path: &str, content_type: &str) -> Result<Response> {
        let request = self
            .client
            .get(format!("{}{path}", self.base_url))
            .header(ACCEPT, content_type);
        Ok(request.send().await?.error_for_status()?)
    }
}
