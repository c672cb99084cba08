// What anyone may send to an open port, with no password.
#include <openssl/ssl.h>

#include "os/http_server.h"
#include "os/network.h"
#include "os/openssl.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

using io::Audience;
using testing::HasSubstr;

struct StrangersTest : OsTest {
  std::unique_ptr<Network> Open(bool tls) {
    return Must(Network::Open(runtime, {.credentials = CredentialsOf("ours"), .client_tls = tls}));
  }
  void Until(const std::function<bool()>& done) { RunUntil(runtime, done); }
  // Calls `look` once in each turn of the loop, until it returns true.
  void EachTurn(const std::function<bool()>& look) {
    runtime.Run([](Runtime& loop, const std::function<bool()>& done) -> Task<> {
      for (const Uptime end = loop.Now() + 60s; !done() && loop.Now() < end;)
        co_await io::Yield(loop);
    }(runtime, look));
  }

  Runtime runtime;
  std::unique_ptr<Network> plain = Open(false);
  Address address = FreeAddress();
};

struct OpenHttpPort : StrangersTest {
  OpenHttpPort() { Must(server.Listen(*plain, address)); }

  Task<HttpResponse> Answer() {
    ++answered;
    co_return {};
  }
  std::string Ask(const std::string& request) {
    End client(plain->Dial(address, Audience::kTenants));
    client.Write(request);
    Until([&] { return client.closed || !client.received.empty(); });
    return client.received;
  }

  int answered = 0;
  HttpServer server{runtime, [this](const HttpRequest&) { return Answer(); }};
};

TEST_F(OpenHttpPort, RefusesALongChunkHeaderOrTrailer) {
  const std::string start = "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(Ask(start + "1;a\r\nx\r\n0\r\nName: value\r\n\r\n"), HasSubstr("200 OK"));
  for (const char* line : {"1;", "0\r\nName: "}) {
    EXPECT_THAT(Ask(start + line + std::string(kMiB, 'a')), HasSubstr("400 Bad Request"));
    EXPECT_THAT(Ask(start + line + std::string(70'000, 'a') + "\r\n\r\n"),
                HasSubstr("400 Bad Request"));
  }
}

TEST_F(OpenHttpPort, AnswersOneRequestInATurnOfTheLoop) {
  std::string requests;
  for (int i = 0; i < 100; ++i) requests += "GET / HTTP/1.1\r\n\r\n";
  std::list<End> clients;
  for (int i = 0; i < 10; ++i)
    clients.emplace_back(plain->Dial(address, Audience::kTenants)).Write(requests);
  int before = 0;
  int most = 0;
  EachTurn([&] {
    most = std::max(most, answered - std::exchange(before, answered));
    return answered == 1000;
  });
  EXPECT_EQ(answered, 1000);
  EXPECT_LE(most, 2);  // This test's own place in a turn may shift.
}

// It makes its own records, and sends them over a connection that has no TLS.
struct OpenTlsPort : StrangersTest {
  struct Client {
    void Flush() {
      std::string records(BIO_pending(SSL_get_wbio(session.get())), '\0');
      BIO_read(SSL_get_wbio(session.get()), records.data(), static_cast<int>(records.size()));
      end.Write(std::move(records));
    }

    // Whether its handshake is done, once what it has to say has been flushed.
    bool Shake() {
      const std::string heard = std::exchange(end.received, {});
      BIO_write(SSL_get_rbio(session.get()), heard.data(), static_cast<int>(heard.size()));
      return SSL_connect(session.get()) == 1;
    }

    End end;
    Owned<SSL, SSL_free> session;
  };

  Client& Dial() {
    Client& client =
        *clients.emplace_back(new Client{End(plain->Dial(address, Audience::kTenants)),
                                         Owned<SSL, SSL_free>(SSL_new(context.get()))});
    SSL_set_bio(client.session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    return client;
  }
  // Returns with the handshake's last bytes still to be flushed.
  Client& NearlyConnect() {
    Client& client = Dial();
    Until([&] {
      if (client.Shake()) return true;
      client.Flush();
      return false;
    });
    SSL_write(client.session.get(), "a", 1);
    return client;
  }
  Client& Connect() {
    Client& client = NearlyConnect();
    client.Flush();
    Until([&] { return std::exchange(accepted.back().received, {}) == "a"; });
    return client;
  }
  static void UpdateKey(Client& client, int times) {
    for (int i = 0; i < times; ++i) {
      SSL_key_update(client.session.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      SSL_do_handshake(client.session.get());
    }
    SSL_write(client.session.get(), "b", 1);
    client.Flush();
  }

  std::unique_ptr<Network> guarded = Open(true);
  std::list<End> accepted;
  std::unique_ptr<io::Listener> listener =
      Must(guarded->Listen(address, Audience::kTenants, [this](std::unique_ptr<io::Stream> stream) {
        accepted.emplace_back(std::move(stream));
      }));
  Owned<SSL_CTX, SSL_CTX_free> context{SSL_CTX_new(TLS_client_method())};
  std::list<std::unique_ptr<Client>> clients;
};

TEST_F(OpenTlsPort, TakesKeyUpdatesButNotAFloodOfThem) {
  Client& client = Connect();
  End& server = accepted.back();
  for (std::size_t round = 1; round <= 40; ++round) {
    UpdateKey(client, 2);
    Until([&] { return server.received.size() == round; });
  }
  UpdateKey(client, 1000);
  Until([&] { return server.closed || server.received.size() > 40; });
  EXPECT_THAT(server.closed, testing::Optional(HasSubstr("changes its key too often")));
}

TEST_F(OpenTlsPort, FinishesAHandshakeBeforeItBeginsThoseOfACrowd) {
  constexpr std::size_t kCrowd = 400;
  std::vector<Client*> crowd;
  while (crowd.size() < kCrowd) crowd.emplace_back(&Dial())->Shake();
  Until([&] { return accepted.size() == kCrowd; });
  constexpr std::size_t kEarly = 20;
  std::vector<Client*> early;
  while (early.size() < kEarly) early.push_back(&NearlyConnect());

  for (Client* const client : crowd) client->Flush();
  for (Client* const client : early) client->Flush();
  const auto answered = [&] {
    return std::ranges::count_if(crowd, [](Client* each) { return !each->end.received.empty(); });
  };
  EachTurn(
      [&] { return std::cmp_equal(std::ranges::count(accepted, "a", &End::received), kEarly); });
  EXPECT_LT(answered(), kCrowd / 2);
  Until([&] { return std::cmp_equal(answered(), kCrowd); });
}

TEST_F(OpenTlsPort, ReadsFewTinyRecordsInATurnOfTheLoop) {
  constexpr std::size_t kClients = 100;
  constexpr std::size_t kRecords = 2000;
  for (std::size_t i = 0; i < kClients; ++i) Connect();
  for (const auto& client : clients) {
    for (std::size_t i = 0; i < kRecords; ++i) SSL_write(client->session.get(), "c", 1);
    client->Flush();
  }
  std::size_t read = 0;
  std::size_t most = 0;
  EachTurn([&] {
    std::size_t now = 0;
    for (End& server : accepted) now += std::exchange(server.received, {}).size();
    most = std::max(most, now);
    return (read += now) == kClients * kRecords;
  });
  EXPECT_EQ(read, kClients * kRecords);
  EXPECT_LT(most, read / 3);
}

}  // namespace
}  // namespace neap::os
