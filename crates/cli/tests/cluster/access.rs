//! A missing, wrong or weak credential is refused on every call and every port.

use std::process::Command;

use meridian_cluster::{API_SERVER_NAME, Role, TOKEN_VARIABLE};
use meridian_fleet::{Goal, block_on, disk};
use prost::Message;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Request, Status};

use crate::harness::{Cluster, Ran, eventually, small};

pub fn token(cluster: &Cluster, role: Role) -> String {
    cluster.fleet.cluster().secrets().unwrap().token(role).unwrap().expose().clone()
}

/// To node0, with no token.
pub async fn channel(cluster: &Cluster) -> Channel {
    endpoint(cluster).connect().await.unwrap()
}

pub fn endpoint(cluster: &Cluster) -> Endpoint {
    let file = cluster.fleet.cluster();
    let authority = Certificate::from_pem(file.secrets().unwrap().ca_pem().unwrap());
    let tls = ClientTlsConfig::new().ca_certificate(authority).domain_name(API_SERVER_NAME);
    let endpoint = Channel::from_shared(format!("https://{}", file.nodes[0].api)).unwrap();
    endpoint.tls_config(tls).unwrap()
}

/// Sends one message to any method of node0, and waits for the first of its answer.
pub fn call(
    cluster: &Cluster,
    path: &str,
    token: Option<&str>,
    message: impl Message + 'static,
) -> Result<(), Status> {
    let mut request = Request::new(message);
    if let Some(token) = token {
        request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    }
    block_on(async {
        let mut grpc = tonic::client::Grpc::new(channel(cluster).await);
        grpc.ready().await.unwrap();
        let codec = tonic_prost::ProstCodec::<_, ()>::default();
        let answer = grpc.server_streaming(request, path.parse().unwrap(), codec).await?;
        answer.into_inner().message().await.map(drop)
    })
}

/// Every method in the API's own description, so that a new one cannot be forgotten here.
fn methods() -> Vec<String> {
    let files = prost_types::FileDescriptorSet::decode(meridian_api::DESCRIPTORS).unwrap().file;
    let services = files.iter().flat_map(|file| &file.service);
    let paths = services.flat_map(|service| {
        service.method.iter().map(|it| format!("/meridian.v1.{}/{}", service.name(), it.name()))
    });
    let standard = [
        "/grpc.health.v1.Health/Check",
        "/grpc.health.v1.Health/Watch",
        "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
        "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
    ];
    paths.chain(standard.map(String::from)).collect()
}

fn role_needed(path: &str) -> Role {
    match path.rsplit('/').next().unwrap() {
        "Now" | "Lookup" | "Balances" | "Statement" | "Journal" | "Postings" | "Audit" => {
            Role::Auditor
        }
        // An exchange may carry only reads. Its transfers are tried below.
        "Routes" | "Status" | "Exchange" => Role::Auditor,
        // The role for an operation depends on its kind, which `payments.rs` tries.
        "Wallets" | "Holds" | "Apply" => Role::Auditor,
        "GetClusterFile" | "Feed" | "Draws" | "LostRecords" | "SettledBalances" => Role::Auditor,
        "Find" | "Resolve" | "Names" => Role::Auditor,
        "Check" | "Watch" | "ServerReflectionInfo" => Role::Auditor,
        "Transfer" => Role::Payer,
        "OpenWallets" => Role::Registrar,
        "Release" | "WriteOff" | "Resume" | "CutLinks" | "OfferClusterFile" => Role::Operator,
        "SickenDisk" | "VoteOnChange" | "Invite" | "AdvanceClock" => Role::Operator,
        method => panic!("say which role may call {method}"),
    }
}

#[test]
fn every_call_and_port_wants_the_right_token() {
    let cluster = Cluster::start();
    let stranger = "0".repeat(64);
    let file = cluster.folder().join("secrets/registrar.token");
    cluster
        .run(&format!("token add front-desk --role registrar --out {}", file.display()))
        .succeeds();
    assert!(methods().len() >= 13);
    for path in methods() {
        let code =
            |token| call(&cluster, &path, token, ()).map_or_else(|it| it.code(), |()| Code::Ok);
        assert_eq!([code(None), code(Some(&stranger))], [Code::Unauthenticated; 2], "{path}");
        let tokens = Role::NAMED.map(|role| (role, token(&cluster, role)));
        for (role, token) in &tokens {
            let code = code(Some(token));
            // It takes an invitation, which `joining.rs` tries.
            if path.ends_with("/Join") {
                assert_eq!(code, Code::Unauthenticated, "{role} on {path}");
                continue;
            }
            assert_ne!(code, Code::Unauthenticated, "{role} on {path}");
            assert_ne!(code, Code::Unimplemented, "{role} on {path}");
            let denied = code == Code::PermissionDenied;
            assert_eq!(denied, !role.includes(role_needed(&path)), "{role} on {path}: {code:?}");
        }
    }

    cluster.open(2, 100);
    let run_as = |role, line: &str| {
        let mut words = line.split(' ');
        let mut command = cluster.fleet.command(words.next().unwrap());
        Ran(command.args(words).env(TOKEN_VARIABLE, token(&cluster, role)).output().unwrap())
    };
    run_as(Role::Auditor, "transfer --id 1 1:-5 2:5").fails(1, "payer");
    run_as(Role::Payer, "open 3 --balance 5").fails(1, "operator");
    run_as(Role::Payer, "fault node0 jump 1s").fails(1, "operator");
    run_as(Role::Payer, "fault master0 lie 1s").fails(1, "operator");
    assert_eq!(cluster.balances(&[1, 2]), [100, 100]);

    let auditor = token(&cluster, Role::Auditor);
    for scheme in ["http", "https"] {
        for page in ["/", "/metrics", "/overview.json", "/console.js", "/console.css"] {
            let code = |arguments: &[&str]| curl(&cluster, scheme, page, arguments).0;
            assert_eq!(code(&[]), 401, "{page}");
            assert_eq!(code(&["--oauth2-bearer", &stranger]), 401, "{page}");
            assert_eq!(code(&["--user", &format!("{auditor}:{stranger}")]), 401, "{page}");
            assert_eq!(code(&["--oauth2-bearer", &auditor]), 200, "{page}");
            assert_eq!(
                code(&["--header", &format!("authorization: bearer {auditor}")]),
                200,
                "{page}"
            );
            assert_eq!(code(&["--user", &format!("anyone:{auditor}")]), 200, "{page}");
            assert_eq!(code(&["--oauth2-bearer", &auditor, "--request", "POST"]), 405, "{page}");
        }
    }
    assert_no_secret_is_logged(&cluster);
}

/// The status code and body of a request to node0's HTTP port.
pub fn curl(cluster: &Cluster, scheme: &str, page: &str, arguments: &[&str]) -> (u16, String) {
    curl_at(cluster, 0, scheme, page, arguments)
}

pub fn curl_at(
    cluster: &Cluster,
    node: usize,
    scheme: &str,
    page: &str,
    arguments: &[&str],
) -> (u16, String) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}"]).args(arguments);
    curl.arg("--cacert").arg(cluster.folder().join("secrets/ca.pem"));
    curl.arg(format!("{scheme}://{}{page}", cluster.fleet.cluster().nodes[node].http));
    let mut body = String::from_utf8(curl.output().expect("curl is installed").stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

fn assert_no_secret_is_logged(cluster: &Cluster) {
    let read_all = |folder| {
        let files = cluster.folder().join(folder).read_dir().unwrap();
        files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect::<String>()
    };
    let (logs, secrets) = (read_all("logs"), read_all("secrets"));
    for secret in secrets.split(['\n', ':']).filter(|word| word.len() >= 32) {
        assert!(!logs.contains(secret));
    }
}

#[test]
fn a_peer_with_another_clusters_keys_is_kept_out() {
    let (mut ours, theirs) = (Cluster::start(), Cluster::create(&small()));
    ours.open(2, 100);
    ours.fleet.wait_for(Goal::Whole).unwrap();
    // It has node2's address and data, and trusts us. All that it lacks is our signature.
    ours.fleet.kill("node2").unwrap();
    let secrets = ours.folder().join("secrets");
    disk::copy(&secrets, &ours.folder().join("kept")).unwrap();
    for file in ["node2.crt", "node2.key"] {
        std::fs::copy(theirs.folder().join("secrets").join(file), secrets.join(file)).unwrap();
    }
    ours.fleet.start("node2").unwrap();
    let surveyor = ours.surveyor();
    eventually("it is refused", || surveyor.survey().total("peer_callers_refused") > 0);
    ours.pay(1, &[(1, -5), (2, 5)]);
    assert!(surveyor.survey().nodes[2].is_err(), "a client accepted its certificate");

    ours.fleet.kill("node2").unwrap();
    disk::copy(&ours.folder().join("kept"), &secrets).unwrap();
    ours.fleet.up().unwrap();
    ours.fleet.wait_for(Goal::Whole).unwrap();
}

#[test]
fn without_keys_no_process_listens_beyond_loopback() {
    let mut layout = small();
    layout.shape.secure = false;
    let cluster = Cluster::create(&layout);
    let mut file = cluster.fleet.cluster().clone();
    let everywhere = "0.0.0.0".parse().ok();
    file.references[0].bind = everywhere;
    file.masters[0].bind = everywhere;
    file.nodes[0].bind = everywhere;
    file.save().unwrap();
    for line in ["reference --name reference0", "master --name master0", "node --name node0"] {
        cluster.run(line).fails(2, "--insecure");
    }
}
