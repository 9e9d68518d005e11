package meridian.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts what the authorities have signed, except the keys that may be a thief's. */
final class NodeTrust extends X509ExtendedTrustManager {
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  private final X509ExtendedTrustManager authorities;
  private final Predicate<String> isRefusedName;

  NodeTrust(X509ExtendedTrustManager authorities, Predicate<String> isRefusedName) {
    this.authorities = authorities;
    this.isRefusedName = isRefusedName;
  }

  static X509ExtendedTrustManager authorities(String pem) throws IOException {
    try {
      var roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      var parser = CertificateFactory.getInstance("X.509");
      for (var found = CERTIFICATE.matcher(pem); found.find(); ) {
        var root = new ByteArrayInputStream(found.group().getBytes(UTF_8));
        roots.setCertificateEntry("root" + roots.size(), parser.generateCertificate(root));
      }
      if (roots.size() == 0) {
        throw new IOException("the CA has no certificate: give the cluster's ca.pem");
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(roots);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException bad) {
      throw new IOException("the CA cannot be read: " + bad.getMessage(), bad);
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.getAcceptedIssuers();
  }

  private void checkNames(X509Certificate certificate) throws CertificateException {
    var names = certificate.getSubjectAlternativeNames();
    if (names != null
        && names.stream().map(it -> String.valueOf(it.get(1))).anyMatch(isRefusedName)) {
      throw new CertificateException("it has a retired node's certificate");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    authorities.checkServerTrusted(chain, kind);
    checkNames(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    authorities.checkClientTrusted(chain, kind);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    authorities.checkServerTrusted(chain, kind, socket);
    checkNames(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    authorities.checkClientTrusted(chain, kind, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    authorities.checkServerTrusted(chain, kind, engine);
    checkNames(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    authorities.checkClientTrusted(chain, kind, engine);
  }
}
