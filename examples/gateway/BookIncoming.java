// Usage: java -cp /usr/share/java/postgresql.jar BookIncoming.java JDBC_URL GATEWAY_URL...
//
// Books the incoming feed into PostgreSQL until it is killed. One transaction books a page and stores its
// last_number, so each payment is booked exactly once, also if several copies of this program run.

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

public class BookIncoming {
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final String CREATE_TABLES = """
        SELECT pg_advisory_xact_lock(1);
        CREATE TABLE IF NOT EXISTS feed_cursor AS SELECT 0::bigint AS last_number;
        CREATE TABLE IF NOT EXISTS bookings (
          statement_number bigint, debtor_member bigint, id uuid, creditor_account text,
          amount_minor numeric, currency text, document text)
        """;
    // If another copy has advanced the cursor meanwhile, the update matches no row and nothing is booked.
    static final String BOOK_PAGE = """
        WITH page AS (SELECT ?::json AS body),
        advanced AS (
          UPDATE feed_cursor SET last_number = (body ->> 'last_number')::bigint
          FROM page WHERE last_number = ? RETURNING body)
        INSERT INTO bookings
        SELECT payment.* FROM advanced, json_populate_recordset(NULL::bookings, body -> 'payments') AS payment
        """;

    static long readCursor(Connection database) throws SQLException {
        try (Statement statement = database.createStatement();
                ResultSet row = statement.executeQuery("SELECT last_number FROM feed_cursor")) {
            row.next();
            return row.getLong(1);
        }
    }

    static String fetchPage(String gatewayUrl, long after) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(gatewayUrl + "/incoming?after=" + after))
            .timeout(Duration.ofSeconds(40))
            .build();
        HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(response.body());
        }
        return response.body();
    }

    public static void main(String[] arguments) throws Exception {
        try (Connection database = DriverManager.getConnection(arguments[0]);
                Statement statement = database.createStatement();
                PreparedStatement bookPage = database.prepareStatement(BOOK_PAGE)) {
            statement.execute(CREATE_TABLES);
            int failureCount = 0;
            while (true) {
                long after = readCursor(database);
                try {
                    bookPage.setString(1, fetchPage(arguments[1 + failureCount % (arguments.length - 1)], after));
                    bookPage.setLong(2, after);
                    bookPage.executeUpdate();
                } catch (IOException error) {
                    System.err.println("the next gateway is tried after " + error);
                    failureCount++;
                    Thread.sleep(200);
                }
            }
        }
    }
}
