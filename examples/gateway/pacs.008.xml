<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>HUB-20260105-000001</MsgId>
      <CreDtTm>2026-01-05T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>INSTR-000001</InstrId>
        <EndToEndId>ORDER-4711</EndToEndId>
        <UETR>3f1c9a52-7b04-4e6d-9c21-5d8e0a7b6f43</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-01-05</IntrBkSttlmDt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr>
        <Nm>Bäckerei Morgenrot GmbH</Nm>
        <PstlAdr><StrtNm>Lindenweg</StrtNm><BldgNb>12</BldgNb><PstCd>04109</PstCd><TwnNm>Leipzig</TwnNm><Ctry>DE</Ctry></PstlAdr>
      </Dbtr>
      <DbtrAcct><Id><IBAN>DE00123456780000000001</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>BANKZZ00XXX</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BANKZZ01XXX</BICFI></FinInstnId></CdtrAgt>
      <Cdtr>
        <Nm>Moulin des Trois Ponts</Nm>
        <PstlAdr><StrtNm>Rue du Canal</StrtNm><BldgNb>3</BldgNb><PstCd>21000</PstCd><TwnNm>Dijon</TwnNm><Ctry>FR</Ctry></PstlAdr>
      </Cdtr>
      <CdtrAcct><Id><IBAN>FR0012345000010000000000202</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>Invoice 2026-0042, flour &amp; yeast</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
