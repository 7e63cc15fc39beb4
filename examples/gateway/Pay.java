// Usage: java Pay.java PAYMENTS_FILE GATEWAY_URL...
//
// Pays each line `UETR,AMOUNT,DATE` of the file in EUR from BANKZZ00 to BANKZZ01, and prints `UETR STATUS`.
// The UETRs are stored before the first attempt, so the program may be killed and run again at any time.

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.xml.parsers.DocumentBuilderFactory;

public class Pay {
    static final int OPEN_PAYMENT_COUNT = 32;
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final String MESSAGE = """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
          <GrpHdr>
            <MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
          </GrpHdr>
          <CdtTrfTxInf>
            <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>%s</UETR></PmtId>
            <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><IntrBkSttlmDt>%s</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
            <Dbtr><Nm>Payer</Nm></Dbtr>
            <DbtrAgt><FinInstnId><BICFI>BANKZZ00</BICFI></FinInstnId></DbtrAgt>
            <CdtrAgt><FinInstnId><BICFI>BANKZZ01</BICFI></FinInstnId></CdtrAgt>
            <Cdtr><Nm>Payee</Nm></Cdtr><CdtrAcct><Id><Othr><Id>ACCOUNT-1</Id></Othr></Id></CdtrAcct>
          </CdtTrfTxInf>
        </FIToFICstmrCdtTrf></Document>
        """;

    /** Returns the TxSts of the answer. Without an answer the payment is as open as with PDNG. */
    static String sendMessage(String gatewayUrl, String message) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(gatewayUrl + "/payments"))
            .header("Content-Type", "application/xml")
            .timeout(Duration.ofSeconds(30))
            .POST(HttpRequest.BodyPublishers.ofString(message))
            .build();
        HttpResponse<byte[]> response;
        try {
            response = HTTP.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException error) {
            return "PDNG";
        }
        if (response.statusCode() >= 500) {
            return "PDNG";
        }
        if (response.statusCode() != 200) {
            throw new IllegalArgumentException(new String(response.body()));
        }
        return DocumentBuilderFactory.newInstance().newDocumentBuilder()
            .parse(new ByteArrayInputStream(response.body()))
            .getElementsByTagName("TxSts").item(0).getTextContent();
    }

    /** Sends the payment to each gateway in turn until its status is final. */
    static void payLine(String line, List<String> gatewayUrls) throws Exception {
        String[] fields = line.split(",");
        String message = MESSAGE.formatted("M" + System.nanoTime(), Instant.now(), fields[0], fields[1], fields[2]);
        for (int attempt = 0; ; attempt++) {
            String status = sendMessage(gatewayUrls.get(attempt % gatewayUrls.size()), message);
            if (!status.equals("PDNG")) {
                System.out.println(fields[0] + " " + status);
                return;
            }
            Thread.sleep(200);
        }
    }

    public static void main(String[] arguments) throws Exception {
        List<String> gatewayUrls = List.of(arguments).subList(1, arguments.length);
        ExecutorService executor = Executors.newFixedThreadPool(OPEN_PAYMENT_COUNT);
        try {
            List<Future<?>> results = new ArrayList<>();
            for (String line : Files.readAllLines(Path.of(arguments[0]))) {
                results.add(executor.submit(() -> {
                    payLine(line, gatewayUrls);
                    return null;
                }));
            }
            for (Future<?> result : results) {
                result.get();
            }
        } finally {
            executor.shutdownNow();
        }
    }
}
