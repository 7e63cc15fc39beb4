<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.13">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>2026010500000000000000917</MsgId>
      <CreDtTm>2026-01-05T10:15:07.250+01:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <CtrlSum>48210.5</CtrlSum>
      <TtlIntrBkSttlmAmt Ccy="KWD">48210.500</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-01-05</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Prtry>DELMORA</Prtry></ClrSys></SttlmInf>
      <InstgAgt><FinInstnId><BICFI>BANKZZ00</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>BANKZZ01123</BICFI></FinInstnId></InstdAgt>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX/2026/000917</TxId></PmtId>
      <PmtTpInf><SvcLvl><Cd>URGP</Cd></SvcLvl><SvcLvl><Prtry>same day</Prtry></SvcLvl></PmtTpInf>
      <IntrBkSttlmAmt Ccy="KWD">48210.500</IntrBkSttlmAmt>
      <SttlmTmReq><TillTm>16:00:00Z</TillTm></SttlmTmReq>
      <InstdAmt Ccy="EUR">143000</InstdAmt>
      <XchgRate>0.33713636</XchgRate>
      <ChrgBr>SHAR</ChrgBr>
      <ChrgsInf><Amt Ccy="KWD">1.250</Amt><Agt><FinInstnId><BICFI>BANKZZ00</BICFI></FinInstnId></Agt></ChrgsInf>
      <Dbtr>
        <Nm>  Σίγμα "Shipping" &lt;A&amp;B&gt; 😀</Nm>
        <PstlAdr><AdrLine>Quay 4&#13;&#10;Gate&#9;B</AdrLine><AdrLine><![CDATA[<Piraeus>]]></AdrLine></PstlAdr>
        <Id><OrgId><LEI>12345678901234567890</LEI></OrgId></Id>
      </Dbtr>
      <DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>GRBIC</Cd></ClrSysId><MmbId>0001234</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr><Nm>شركة الخليج</Nm><CtctDtls><PhneNb>+965-5550100</PhneNb></CtctDtls></Cdtr>
      <CdtrAcct><Id><Othr><Id>0044-917</Id></Othr></Id></CdtrAcct>
      <Purp><Cd>TRAD</Cd></Purp>
      <RmtInf>
        <Ustrd>Charter, December</Ustrd>
        <Strd><AddtlRmtInf>0b9d1f6e-2c4a-4d38-8f57-61a3c9e07b12</AddtlRmtInf></Strd>
      </RmtInf>
      <SplmtryData>
        <Envlp><v:Voyage xmlns:v="urn:example:voyage" v:leg="2" note="a&#10;b"><v:Port>Shuwaikh</v:Port><Berth xmlns="">7</Berth></v:Voyage></Envlp>
      </SplmtryData>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
