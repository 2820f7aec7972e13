#include "admin/provisioning/certificates.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>

#include "admin/accounts/secrets.hpp"

namespace ras {
namespace {

constexpr int validity_days = 3650;

template <auto free_object>
struct Deleter {
  void operator()(auto* object) const { free_object(object); }
};
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Buffer = std::unique_ptr<BIO, Deleter<BIO_free>>;

/// OpenSSL reports failure as 0 or a null pointer.
template <typename Result>
Result check_openssl(Result result) {
  if (!result) {
    throw std::runtime_error(std::string("cannot create a certificate: ") +
                             ERR_error_string(ERR_get_error(), nullptr));
  }
  return result;
}

Buffer open_text(const std::string& text) {
  return Buffer(check_openssl(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))));
}

/// Returns null at the end of the buffer, or for other text.
Certificate read_certificate(const Buffer& buffer) {
  return Certificate(PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr));
}

Key read_private_key(const std::string& text) {
  return Key(PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, nullptr, nullptr));
}

std::string capture_pem(auto write_pem) {
  const Buffer buffer(check_openssl(BIO_new(BIO_s_mem())));
  check_openssl(write_pem(buffer.get()));
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

class CertificateBuilder {
 public:
  /// A null issuer makes the certificate self-signed.
  CertificateBuilder(const std::string& common_name, X509* issuer)
      : key_(check_openssl(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))),
        certificate_(check_openssl(X509_new())),
        issuer_(issuer != nullptr ? issuer : certificate_.get()) {
    X509* const certificate = certificate_.get();
    check_openssl(X509_set_version(certificate, X509_VERSION_3));
    check_openssl(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                          std::stoull(generate_secret(8), nullptr, 16)));
    // Valid from yesterday, so that a client whose clock is behind accepts it.
    check_openssl(X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr));
    check_openssl(X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr));
    check_openssl(X509_set_pubkey(certificate, key_.get()));
    check_openssl(X509_NAME_add_entry_by_txt(
        X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
        reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0));
    check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer_)));
    add_extension(NID_subject_key_identifier, "hash");
  }

  void add_extension(int identifier, const std::string& value) {
    X509V3_CTX context;
    X509V3_set_ctx(&context, issuer_, certificate_.get(), nullptr, nullptr, 0);
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        check_openssl(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str())));
    check_openssl(X509_add_ext(certificate_.get(), extension.get(), -1));
  }

  CertifiedKey sign(EVP_PKEY* issuer_key) {
    check_openssl(X509_sign(certificate_.get(), issuer_key != nullptr ? issuer_key : key_.get(),
                            EVP_sha256()));
    return {capture_pem([&](BIO* pem) { return PEM_write_bio_X509(pem, certificate_.get()); }),
            capture_pem([&](BIO* pem) {
              return PEM_write_bio_PrivateKey(pem, key_.get(), nullptr, nullptr, 0, nullptr,
                                              nullptr);
            })};
  }

 private:
  Key key_;
  Certificate certificate_;
  X509* issuer_;
};

}  // namespace

CertifiedKey create_certificate_authority() {
  // The random suffix lets one trust store hold the authorities of several deployments.
  CertificateBuilder builder("RAS authority " + generate_secret(4), nullptr);
  builder.add_extension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.add_extension(NID_key_usage, "critical,keyCertSign");
  return builder.sign(nullptr);
}

CertifiedKey issue_server_certificate(const CertifiedKey& authority, const std::string& host) {
  const Certificate issuer = check_openssl(read_certificate(open_text(authority.certificate)));
  const Key issuer_key = check_openssl(read_private_key(authority.private_key));
  in_addr address{};
  const bool is_address = ::inet_pton(AF_INET, host.c_str(), &address) == 1;

  CertificateBuilder builder("RAS controller", issuer.get());
  builder.add_extension(NID_basic_constraints, "critical,CA:FALSE");
  builder.add_extension(NID_authority_key_identifier, "keyid");
  builder.add_extension(NID_key_usage, "critical,digitalSignature");
  builder.add_extension(NID_ext_key_usage, "serverAuth");
  builder.add_extension(NID_subject_alt_name, (is_address ? "IP:" : "DNS:") + host);
  return builder.sign(issuer_key.get());
}

std::optional<std::string> find_certificate(const std::string& bundle,
                                            const std::string& private_key) {
  const Key key = read_private_key(private_key);
  const Buffer buffer = open_text(bundle);
  while (const Certificate certificate = key ? read_certificate(buffer) : nullptr) {
    if (X509_check_private_key(certificate.get(), key.get()) == 1) {
      return capture_pem([&](BIO* pem) { return PEM_write_bio_X509(pem, certificate.get()); });
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_issued_host(const std::string& authority_certificate,
                                            const std::string& certificate) {
  const Certificate issuer = check_openssl(read_certificate(open_text(authority_certificate)));
  const Certificate issued = read_certificate(open_text(certificate));
  if (!issued || X509_verify(issued.get(), X509_get0_pubkey(issuer.get())) != 1) {
    return std::nullopt;
  }
  const std::unique_ptr<GENERAL_NAMES, Deleter<GENERAL_NAMES_free>> names(
      check_openssl(static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(issued.get(), NID_subject_alt_name, nullptr, nullptr))));
  // This prints "IP Address:HOST" or "DNS:HOST".
  const std::string name = capture_pem([&](BIO* text) {
    return GENERAL_NAME_print(text, check_openssl(sk_GENERAL_NAME_value(names.get(), 0)));
  });
  return name.substr(name.find(':') + 1);
}

}  // namespace ras
